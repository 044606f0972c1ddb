# Gateway without wan keeps its site cut off

**Found by.** A model found it, testing sites and leases on real server processes.

**How it showed.** A site's oldest server lost its WAN route and nothing else. Both sites refused every write until it was back.

**Cause.** The others followed it for as long as it served, so nobody else dialled out.

**Fix.** A server that knows of no way out takes a detour to any server of another site. See [progress and detours](../progress-and-detours.md).

**Test.** `WanFailoverHistoriesTest.anotherServerTakesOverFromOneThatHasLostOnlyItsWan`.
