# Follow dropped the groups of an account that was added again

**Found by** a model, testing clients and connectors on real servers.

**How it showed.** On a server without `refint`, ann was deleted and added again. In the cluster she lost her group.

**Cause.** A delete or rename also changes the values that name the entry here, and those entries were never compared again.

**Fix.** The server reports whom the write changed, and they are read again. See [following the old server](../cutover.md#news-only-says-where-to-look).

**Test.** `FollowTest.groupsKeepTheNamesThatTheOldServerLists`, which goes on with seeded random changes.
