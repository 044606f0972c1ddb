# A manager stayed in LostAndFound after an undelete

**Found by.** A model, reading and testing the newest changes on real servers.

**How it showed.** An orphan went back to her undeleted unit, and `manager` still named her under `cn=LostAndFound`.

**Cause.** The unreleased repair rewrote the value while she was an orphan, and nothing wrote it back.

**Fix.** At format 3 [values are bound to their entries](../bound-names.md), and a rename or a delete edits none. The repair is deleted.

**Test.** `NamedValuesTest.aManagerFollowsAnOrphanBackToItsUndeletedUnit`.
