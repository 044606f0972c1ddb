# An undo left an account deleted whose number it freed

**Found by** a model, in black-box testing of real servers.

**How it showed.** A job deleted Ann, and gave her `uidNumber` to Bob, who had none. The undo said that the number was taken and exited 1, though it then took the number from Bob.

**Cause.** Numbers are settled first, among the entries that have one both now and without the author. Bob lost his only with his other values.

**Fix.** Such a holder steps aside to a spare number, as one that awaits its delete does, if the plan for its values removes the number.

**Test.** `UniqueUndoTest.aNumberReturnsFromAnEntryThatHadNone` and `butNotFromOneThatStillNeedsIt`.
