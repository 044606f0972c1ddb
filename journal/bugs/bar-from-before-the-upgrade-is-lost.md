# A bar from before the upgrade was lost

**Found by** a model, in black-box testing of real servers.

**How it showed.** Under 0.5.0 a client barred accounts by `userAccountControl` and `accountExpires`. After the upgrade a job enabled them, and its undo did not bar them again.

**Cause.** Such a bar is worked out at each read, so the history recorded that the job had replaced nothing.

**Fix.** A write records the old `nsAccountLock` and `pwdEndTime` as the entry shows them. `recover` already left a `userAccountControl` that bars.

**Test.** `MeaningUndoTest.barsThatAreStoredOnlyAsActiveDirectorysComeBack`
