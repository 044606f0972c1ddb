# A stalled line to the owner reversed a pipeline

**Found by** a model, by recording clients of real servers under faults.

**How it showed.** The first of two resets got timeLimitExceeded (3) on a stalled line, and the second was saved. The owner then made the first on top of it.

**Cause.** Both had one date, so the second did not count as newer. A higher version for it would not help, since the owner passes what it sees.

**Fix.** [No update follows one of unknown outcome](unanswered-write-undoes-the-next-of-its-pipeline.md).

**Test.** `WaitingWriteTest.noneFollowsAWriteThatTheOwnerMayYetMake`.
