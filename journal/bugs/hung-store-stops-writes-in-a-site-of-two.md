# A hung store stopped the writes of a site of two

**Found by** a model, testing faults on real servers.

**How it showed.** Writes to one server's store hung while its journal worked. Writes on its mate got timeLimitExceeded (3) for as long as that lasted.

**Cause.** Only the journal's syncs were timed. The server went on saying that it served, so it stayed a member, and both members are needed for a quorum.

**Fix.** A store that applies nothing for 2 s, while a mate shows what it lacks, counts as a slow disk until it has caught up (`StorePace`). Stores that all stand still leave nobody out.

**Test.** `HungDiskHistoriesTest.theOthersSaveThoughAStoreHangs` and `storesThatAllHangLeaveNobodyOut`.
