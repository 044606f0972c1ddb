# Session that only read is refused for ever

**Found by.** A model found it, testing sites and leases on real server processes.

**How it showed.** A session read in a cut-off refusing site, which was then destroyed. The other site answered its token with busy (51) for ever.

**Cause.** The site showed changes that had come in just before the cut, for which it had no point that the other site knew.

**Fix.** A refusing site holds those back, and shows what a token from another site needs. See [what a refusing site shows](../what-a-refusing-site-shows.md).

**Test.** `StrictSiteHistoriesTest.aSessionThatOnlyReadOutlastsItsSiteThoughChangesCameInJustBeforeTheCut`.
