# Follow never settled swapped names

**Found by** a model, testing clients and connectors on real servers.

**How it showed.** Two units that had swapped names were refused on every try.

**Cause.** Each rename waited for the other.

**Fix.** A refusal names the holder, and one entry of each circle first takes a spare name.

**Test.** `FollowTest.oneRunSettlesSwappedAndReusedNamesAndTheNextChangesNothing`
