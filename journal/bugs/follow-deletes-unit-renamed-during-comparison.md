# Follow deleted the people of a unit that was renamed during a comparison

**Found by** a model, testing clients and connectors on real servers.

**How it showed.** Fifty nurses were deleted, and the command said "In step".

**Cause.** slapd's listing skips entries whose parent is renamed meanwhile, and whatever it lacked was deleted.

**Fix.** Each delete is confirmed by `entryUUID`, and news of a parent just after a listing starts another. See [following the old server](../cutover.md#news-only-says-where-to-look).

**Test.** `FollowTest.entriesThatAListingSkipsAreNotDeleted`, which makes the listing skip them by an access rule.
