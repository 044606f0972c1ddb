# A write that a read-only server had passed on undid a reset

**Found by.** A model, testing real servers after reading the code.

**How it showed.** The line to the source stalled for 1.4 s. The client gave up, and saved another password on a full server. The first one arrived and replaced it.

**Cause.** The source took any write of up to 2 s of age as new, and the read-only server could not call one back.

**Fix.** The source gives the write its [one date](../one-date-for-a-write.md), which includes its wait at the read-only server, and is told when the client leaves.

**Test.** `RelayedWritesTest.aWriteThatWaitsHereUndoesNoNewerOne`.
