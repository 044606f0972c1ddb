# A source's crash undid the last write of a pipeline

**Found by** a model, by recording clients of real servers under faults.

**How it showed.** A read-only server's source crashed with the first of two resets in its journal. The next source saved the second, and the first won after the restart.

**Cause.** The same as [at the owner](unanswered-write-undoes-the-next-of-its-pipeline.md).

**Fix.** The same rule, which holds for every way of passing a write on.

**Test.** `WaitingWriteTest.noneFollowsAWriteThatTheOwnerMayYetMake`.
