# A cut during a sync deletes what was fetched

**Symptom.** A seed copy or a fetch of layers that failed soon after the end of a file could delete
every file that it had, so the next attempt began from nothing. It cost time, and no saved data. It
was found by reading, and then forced in a test.

**Cause.** `Download` chains its syncs, and each goes to the sync thread only when the one before has
ended. A failure shut that thread's executor down, which then refused the next sync in the chain.
The refusal passed for a failed sync, after which no file can be trusted.

**Fix.** The download waits for the whole chain before it closes the executor.

**Test.** `DownloadTest.aFailureWhileSyncsAreQueuedKeepsWhatHasArrived`.
