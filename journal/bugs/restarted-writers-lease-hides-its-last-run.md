# A reader missed what a restarted writer had saved

**Found by.** A model, by a search of the simulator's seeds, once the checker [excused less](../narrower-excuses.md). It was not reproduced on real processes.

**How it showed.** A reader was behind on a saved write. The writer restarted and began another write. The reader then answered without the first.

**Cause.** The other servers name only a writer's newest write that they show, which was now of the new run. The reader dropped that name, because it
had that run's own lease. But that lease names only what the new run has acknowledged.

**Fix.** Until a restart is accounted for, the writer's own lease replaces nobody's word. A read just after a restart may wait for a write that is not acknowledged yet.

**Test.** `LaggingReaderHistoriesTest.aRestartedWritersLeaseDoesNotStandForItsEarlierRun`.
