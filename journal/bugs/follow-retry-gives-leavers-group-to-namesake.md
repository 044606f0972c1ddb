# Follow wrote outdated copies

**Found by** a model, testing clients and connectors on real servers.

**How it showed.** A refused group was tried again with the members that it had had, so a namesake got a leaver's place. Two more scripts showed the kind: `follow-puts-old-name-back-in-renamed-entry`, and `follow-judges-lockouts-by-old-policy`.

**Cause.** Copies and policies were kept, though `refint` and renames change entries without any news.

**Fix.** No copy is kept. A retry reads the entry again, and a changed policy starts another comparison. See [following the old server](../cutover.md#news-only-says-where-to-look).

**Test.** `FollowTest.aRetryTakesTheEntryAsItIsNow`
