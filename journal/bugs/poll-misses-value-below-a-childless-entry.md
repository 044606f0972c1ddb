# A poll missed a value that moved with a childless entry

**Found by.** A model, reading the code.

**How it showed.** A value named something that did not exist below a person. It followed her rename, and its entry was not dated.

**Cause.** Values are indexed by their first RDN, and only the rename of a container dates every entry that has one.

**Fix.** Such a value is also indexed under the entry that it is bound below. Imported text has no such entry, and [was fixed later](poll-misses-move-of-imported-value.md).

**Test.** `EffectiveEditsTest.aRenameDatesTheValuesBelowItsEntryThatNameNothing`.
