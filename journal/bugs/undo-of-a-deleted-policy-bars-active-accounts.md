# The undo of a deleted policy bars active accounts

**Found by** a model, trying to break other fixes on real servers.

**How it shows.** The only policy with a `ratchetMaxIdle` is undeleted after more than that time. Everyone under it is dormant at once.

**Cause.** Only a modify starts a limit anew, and an undelete keeps its old stamp.

**Fix.** A policy that was in the recycle bin for over half of its limit counts from its undelete. That is read from the entry, so it holds whichever command brings it back.

**Test.** `BarUndoTest.anUndeletedPolicyCountsFromItsReturnOnlyAfterLong`.
