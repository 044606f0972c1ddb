# A recovery added again an entry that the bin still had

**Found by** a model, trying to break an earlier fix on real servers.

**How it showed.** A user had moved deeper since the backup, and was disabled. After a tree delete, `recover --subtree` brought her back enabled, with her old password and in no group.

**Cause.** Entries went by their depth in the backup. Her present parent came later, so the bin could not take her at her turn, and the add erased her tombstone.

**Fix.** The command undeletes until a pass gets no further, and only then adds what is left.

**Test.** `RescueTest.recoverUndeletesAnEntryThatHadMovedBelowALaterOne`
