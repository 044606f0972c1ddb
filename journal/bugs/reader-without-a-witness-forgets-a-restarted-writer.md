# A reader without a witness answered once the writer had restarted

**Found by.** A model, by a search of the simulator's seeds (2340708 at `5098774b`). It was not reproduced on real processes.

**How it showed.** A server was cut off from its witnesses, and still confirmed another server's writes. It could not show them, so it said busy.
The writer restarted. Half a second later the reader answered without the saved write, though the two were connected.

**Cause.** A lease names only what its own run has acknowledged. A catch-up accounts for the earlier run, but without a witness it shows nothing new, and gives up.

**Not built.** A catch-up that does not give up would miss a writer that is down for longer than the catch-up lasts.
Adding the write to the new run's lease could leave that lease unmet for a whole cut in a strict site, which holds unacknowledged writes back.

**Fix.** A reader without a witness stays busy while it holds, and does not show, the last change that an earlier run of a connected server announced.
It does not if that server has no witness either.

**Cost.** That change may never have been acknowledged, and the reader is busy all the same.

**What remains.** In a strict site the wait ends when the witness returns, a moment before the write is shown. The test's history, run with that setting, gave no stale answer, so nothing shows this yet.

**Test.** `LaggingReaderHistoriesTest.aServerWithoutAWitnessStaysBusyWhenTheWriterRestarts`.
