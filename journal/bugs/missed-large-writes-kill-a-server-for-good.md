# Missed large writes ended a server for good

**Found by.** A model, in stress testing of unchanged 0.4.0 servers with large data.

**How it showed.** A server missed 100 replacements of a 6 MB value, caught up, and ran out of heap just after it opened, at every start.

**Cause.** Each change is appended to its entry's record, and tidying began only with serving. The first read of that record took 600 MB.

**Fix.** `RecordGrowth` counts what the store's writer appends to each entry, and has the writer itself fold the record after every 16 MiB.
Starting the background tidying earlier would not do, since nothing makes the writer wait for it. A record that 0.4.0 has already let grow
past the heap is not helped: that server needs one start with a larger heap, or a new copy.

**Test.** `SmallHeapTest`, `LARGE_VALUES_BEFORE_SERVING`.
