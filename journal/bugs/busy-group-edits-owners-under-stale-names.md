# A busy group's owners were edited under old names

**Found by.** A model, testing clients on real servers with the unreleased bound values.

**How it showed.** While its members were being edited, deleting a renamed owner got (16), and a replace stored the wrong person.

**Cause.** The entry with the unapplied edits was kept between writes, and remembered the names that it had shown.

**Fix.** Only its record is kept.

**Test.** `EffectiveEditsTest.anEntryWithUnappliedEditsHasItsOwnersPresentNames`.
