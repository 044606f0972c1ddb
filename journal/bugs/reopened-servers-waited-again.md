# Servers stayed closed after a `reopen` beside an archive

**Found by.** The known issues of 0.8.0. A tester showed both on real servers.

**How it showed.** A site that was told to give up another site's writes went on waiting for that site. And after a second `reopen` of the same snapshots, a power cut made the archive object to writes that had been given up.

**Cause.** Such servers take new identities, and then had to pass the gate of a reverted server, which asks another site. And both reopenings were round 1, so the archive took them for one history.

**Fix.** They need only what a plain start does, and count as voters only once they have fetched back their votes. A round is now [the time](../going-back.md#the-historys-name).

**Test.** In `ArchiveHistoriesTest`, `aReopenedSiteDoesNotWaitForTheSiteWhoseWritesItGaveUp` and `aSecondReopenOfTheSameDisksIsNotAskedForAgainAfterAPowerCut`.
