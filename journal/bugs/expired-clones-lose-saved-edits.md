# Clones that expired beyond a cut lost their saved edits

**Found by** a model, testing cuts and clones on real servers.

**How it showed.** Two clones were cut off together for over an hour, and saved edits of `mail`. The rest added and removed 10,000 values of it. After the heal the clones' edits were gone.

**Cause.** An attribute forgets its removals once every server has seen them, and that ends older edits. The roll call left out expired clones, as if they were all discarded.

**Fix.** An attribute now asks twice, with and without the expired clones. If only the second call ends, it keeps its newest 65,536 removals, so an edit is lost only if it is older than all of those.

| Option | Verdict |
|---|---|
| Always wait for expired clones | Not built. Most are discarded, and no status lists them for `remove`, so a busy attribute would fill and refuse new values for good. |
| Wait for some days | Not built. No record says when a clone expired, and a timer starts again with each restart. |
| Wait over a number of removals | Built. With a discarded clone in the cluster, such an attribute holds 1 to 2 MiB of removals. |

What is left is in the README's known issues. A purge of tombstones still does not wait for expired clones: an undelete is at least half a lifetime earlier.

**Test.** `MergingTest.anExpiredCloneIsWaitedForUntilManyMoreValuesAreRemoved`, and `RollCallTest.onlyTheFullOneWaitsForClonesThatExpiredBeyondACut`
