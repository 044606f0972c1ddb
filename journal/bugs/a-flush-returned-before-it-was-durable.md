# A flush returned before its writes were durable

**Found by** a model, when `StoreModelTest` failed once on crowded cores and passed when it ran alone.

**How it showed.** After a crash the store did not open: a layer that it listed was missing. A real server would have fetched a whole copy.

**Cause.** A merge saves the new list of layers, flushes RocksDB, and then deletes the old files. But RocksDB's atomic flush pairs the families with the buffers to wait for in two different orders.
If another flush was under way, the call could return when that one ended. With two threads that did nothing else, 847 of 2,964 flushes did. The store then also took too high a USN for durable.
We first suspected our own counts of a layer's users, which had just been changed.

**Fix.** Each call waits for at least the oldest flush under way. So `BaseTables.flush` repeats it, at most once for each buffer that is still unflushed. None of 3,737 then returned early.
A lock around our own flushes would not do, since RocksDB also flushes by itself.

**Test.** `FlushTest.aFlushThatOverlapsAnotherStillWaitsForItsOwnWrites`
