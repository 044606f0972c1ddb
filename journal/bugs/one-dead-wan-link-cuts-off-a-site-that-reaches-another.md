# One dead wan link cuts off a site that reaches another

**Found by.** A model found it, testing sites and leases on real server processes.

**How it showed.** With the line between two of three sites down, one refused every write though it reached the third.

**Cause.** A site looked for a parent only in older sites.

**Fix.** A detour may lead to a younger site, and ends when the tree's link is back. See [progress and detours](../progress-and-detours.md).

**Test.** `WanFailoverHistoriesTest.aSiteThatLosesItsLineToTheOldestGoesByAYoungerOneUntilThatIsBack`.
