# Closing a store that had just been opened could hang for good

**Found by.** A model, when a run of the unit tests hung on a busy machine.

**How it showed.** `LifecycleTest.aTornCopyDoesNotOpen` once stood for 15 minutes in RocksDB's own close, called as the damaged store was
refused. A server that found such damage at its start would have hung instead of repairing itself. No release had it.

**Cause.** Probably `open_files_async`, which [a minute behind](../minute-behind.md) had turned on. RocksDB's close takes queued jobs off
their pool, and then waits for the job that opens the tables. That was inferred from RocksDB's published source and from the one Java stack,
and was not reproduced.

A later experiment on RocksDB 11.8.1 alone corrected this. A job that is still queued does no harm. The close hangs every time that the job has met a missing table,
and never in 590 tries each with a sound or a garbled one. Waiting for background work, or switching off the recovery from errors, does not help.

**Fix.** The option is off again, as in 0.4.0. By that page's figures a large store takes about 0.25 s longer to open.

**Test.** `QuickCloseTest` shows that the open itself meets every table. It cannot force the hang.
