# A backup of a mistaken restore shut out the real servers

**Found by.** A model, following the manual on real servers.

**How it showed.** One server was restored from it, and each sound server that restarted stayed closed.

**Cause.** `reopen` left no trace, so any greeting from the abandoned epoch kept a gate shut.

**Fix.** From format 5, `reopen` journals that the restore was given up, and its disks count only if they serve. Ruling it out like a rival was rejected: a wrong `reopen` on a stale server would then close the real cluster.

**Test.** `DismissalHistoriesTest.aDiskOfARestoreThatWasGivenUpKeepsNobodyClosed`.
