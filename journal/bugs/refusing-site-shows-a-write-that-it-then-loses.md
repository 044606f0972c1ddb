# Refusing site shows a write that it then loses

**Found by.** A model found it, testing sites and leases on real server processes.

**How it showed.** With `when-cut-off = refuse`, a delete that the cut caught got (3), was shown, and was undone by the site's revert.

**Cause.** A cut waived the second site for showing in both modes.

**Fix.** A refusing site holds such writes back, with the exceptions in [what a refusing site shows](../what-a-refusing-site-shows.md).

**Test.** `StrictSiteHistoriesTest.aWriteThatNeverLeftTheSiteIsNotShown`.
