# An undo brought back a URL that had been deleted across a cut

**Found by** a model, trying to break the fixes to `undo` on real servers.

**How it showed.** One site wrote an imported group's URLs back, and the other later deleted one. After the heal a job replaced the one that was left. Its undo brought back both. No release has the bug.

**Cause.** Both writes had removed the imported form of that URL. So `FoundValues` left out the delete as a rival, and replayed the replace.

**Fix.** Neither is replayed, as in [the case of two replaces](undo-puts-back-the-replace-that-lost-a-cut.md).

**Test.** `EarlierRivalsUndoTest.aUrlStaysOutWhoseDeleteHadNotSeenItWrittenAgain`.
