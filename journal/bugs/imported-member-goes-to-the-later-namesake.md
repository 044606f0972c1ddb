# An imported member went to the later of two namesakes

**Found by** a model, trying to break the fix for [waiting values](../waiting-values.md) on real servers.

**How it showed.** An imported member named no entry. Two sites each added a person of that name during a cut, and the group passed from the first to the second at the heal.

**Cause.** Plain text always meant a conflict's winner, because an upgrade must not change what 0.4.0 showed, and an add does not say under which format it was made.

**Fix.** A version is enough to tell. An import by this release marks its store as having no earlier past. In an upgraded directory, what follows the first rename or delete of format 3 counts.

**Test.** `WaitingValuesTest.plainTextStaysWithTheFirstTooOnceTheThirdFormatHasBegun` and `andFromTheStartInADirectoryThatThisReleaseImported`.

**Cost.** Plain text that names an entry which was added or renamed after the import takes a few more reads to show.
