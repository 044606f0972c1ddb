# Undeleting people with photos ended servers for good

**Found by** a model, in stress testing of real servers with 512 MB of heap.

**How it showed.** A server was down while 2,500 people with photos of 250 KB were undeleted. It then ran out of memory at every start.
With 200 photos of 4 MB, `undelete --subtree` ended servers that were running.

**Cause.** Batches are cut by the size of their changes, and an undelete is tiny. But applying it reads the whole tombstone, and a batch held all of those.
The command also made 64 undeletes at once, whatever their size.

**Fix.** A batch whose tombstones weigh over 8 MB is halved, as one with many members already was. `undelete` and `recover` write at most 16 MB of entries at once.

**Cost.** Each tombstone is read more often. A bulk round with over 8 MB of undeleted entries is built again in halves, or goes the live way.

**Test.** `SmallHeapTest`, `UNDELETES_OF_PHOTOS` and `UNDELETES_OF_PHOTOS_IN_A_BACKLOG`, and `WavesTest.largeWritesOfOneRankWaitForEachOther`.
