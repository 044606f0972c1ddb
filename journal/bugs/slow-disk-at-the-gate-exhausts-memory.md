# A slow disk at the gate exhausted memory

**Found by.** A model, in stress testing of unchanged 0.4.0 servers with large data.

**How it showed.** A server that caught up on 4,000 photos ran out of heap when its disk stalled.

**Cause.** Up to 100,000 changes could wait for the journal's thread, whatever their size. The cache of journal blocks that were read last
was bounded by count too, and the journal kept its largest write buffer for good.

**Fix.** `Admission` takes no more from peers while 24 MiB wait for the disk, at the gate or serving. That waits only for the server's own
disk, so two witnesses cannot block each other. A bound on unconfirmed bytes could do that, so the write checks' tail drops itself beyond 32
MiB instead. The block cache holds 16 MiB beside its last read, the ring of unapplied changes a thirty-second of the heap, and a segment
over a twelfth of the heap is not packed.

**Test.** `LargeChangesTest.aCatchUpWaitsForItsDisk`, and `LargeBlocksTest` for the cache.
