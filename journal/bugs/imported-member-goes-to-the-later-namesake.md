# An imported member went to the later of two namesakes

**Found by** a model, trying to break the fix for [waiting values](../waiting-values.md) on real servers.

**How it showed.** An imported member named no entry. Two sites each added a person of that name during a cut, and the group passed from the first to the second at the heal.

**Cause.** Plain text always meant a conflict's winner, because an upgrade must not change what 0.4.0 showed, and an add does not say under which format it was made.

**Fix.** One version is enough to tell. The first add under format 3 records its own, and any name that is taken from then on counts.

**Wrong guess.** The import first marked its store as having no earlier past. `StoreModelTest` failed: a cluster that this release founds can still be held at format 2.

**Test.** `WaitingValuesTest.plainTextStaysWithTheWinnerOfAConflictOfFormatTwo` and `andWithTheFirstToTakeItsNameUnderFormatThree`.

**Cost.** Plain text that names an entry which was added or renamed after the import takes a few more reads to show.
