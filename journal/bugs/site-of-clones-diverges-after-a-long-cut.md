# Site of clones diverges after a long cut

**Found by.** A model found it, testing sites and leases on real server processes.

**How it showed.** The oldest site, made of clones, was cut off for 70 minutes. After the heal its writes never left it.

**Cause.** Its servers had expired. As the root of the tree they dialled nobody, and nobody dialled them.

**Fix.** A whole site no longer expires. One that an older release let go finds its way back by a detour, and a clone that returns joins as the youngest server. See [expiry](../expiry.md).

**Test.** `ExpiryHistoriesTest.aSiteOfClonesOutlastsALongCut`, which fails without the fix, and `theOldestSiteIsHeardAgainThoughTheOthersHaveLetItGo`, which only guards the way back.
