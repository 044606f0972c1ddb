# Three dead servers cut off another site

**Found by.** A model found it, testing sites and leases on real server processes.

**How it showed.** Three dead servers in the oldest site made an untouched site refuse every write.

**Cause.** Only three servers of each older site were ever tried.

**Fix.** The search for a detour tries every server of every other site. See [progress and detours](../progress-and-detours.md).

**Test.** `WanFailoverHistoriesTest.threeDeadServersOfOneSiteCutNoOtherOff`.
