# A thread without a core held the cache's lock

**How it showed.** In a storm of clients on a reverted server, a few runs were several times as slow as the rest. The server was named late, and each request then had to ask for a lease of its own.

**The cause.** The cache warmer runs on Linux's idle policy, and took a shard's lock for each item. [We had made that section short](../spare-time.md), and thought that enough.
But the warmer enters it all the time, so it often lost its core there, and on a full machine it gets none back for long. The store's writer needs the same lock.
In four storms the writer waited 244, 666, 570 and 475 ms in all, counting only waits of over 10 ms. The longest single wait that we saw was 157 ms. Keeping the warmer on the idle policy for a server's first 3 s had taken away its only relief.

**The fix.** The warmer only copies its items into the rings. A thread of ordinary priority enters each slice of 512 in the tables. In the 28 storms with that, the writer never waited 10 ms for either.

**The test.** `CacheTest.theWarmingThreadLeavesAllPublishingToTheOther`.
