# A write that waited in a pipeline undid a newer one

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A job pipelined an increment and a new password. With a site cut off, the increment waited for 5 s. The help desk reset the password meanwhile, and the job's then replaced it.

**Cause.** A write's wait was counted from its start, so the time behind its connection's earlier requests was left out.

**Fix.** A write has [one date](../one-date-for-a-write.md), from when the server could first have read it, in the inbox or in the socket.

**Test.** `WaitingWriteTest.oneThatWaitsBehindOthersUndoesNoNewerOne`.
