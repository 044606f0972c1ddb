# A photo on a slow line let a false assertion delete an entry

**Found by.** A model, testing real servers after reading a fix. No release had the bug.

**How it showed.** Two regions of two sites shared a line of 2 Mbit/s. While 4 MB crossed it, accounts were renewed in the far region. Deletes at the owner with the assertion `(title=expired)` then succeeded.

**Cause.** The owner's wave went on without a full line, and after 5 s excused every site behind it. But those sites still saved writes, in each other.

**Fix.** A wave that has passed a full line [may miss only one site](../what-a-wave-waits-for.md).

**Test.** `OwnerHistoriesTest.twoSitesBehindAFullLineAreStillWaitedFor`.
