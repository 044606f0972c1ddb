# One failed write stopped the store for good

**Found by.** A model, testing real servers on a disk that fails on demand.

**How it showed.** After one I/O error on a table file, the server went on serving and passed `/ready`. But it folded nothing, trimmed no journal and gave no backup until it was restarted.

**Cause.** RocksDB keeps the error of a flush or a compaction, and refuses every later write with it. Only damage was reported, and the upkeep merely tried again.

**Fix.** A write that RocksDB refuses ends the run, unless the disk is only full. The next run opens the files again and replays the journal, and the server's clients must connect again. The history's store was already opened again after a failed write of events, but not after a failed expiry. Now it is.

**Test.** `StoreDamageTest.aFailedFlushIsHeardOfThoughNotAsDamageAndTheStoreOpensAgain` and `HistoryStoreTest.anExpiryThatFailsAsksForTheStoreToBeOpenedAgain`. A real server also got over ten single faults in turn: failed writes and syncs of tables, the manifest, layers, their folder and the history, with an I/O error, a full disk or a quota.
