# Follow stopped at a large group

**Found by** a model, testing clients and connectors on real servers.

**How it showed.** A group of 450,000 members ended the command with a message that named no entry.

**Cause.** An entry went in one request, which may have 32 MiB.

**Fix.** Members go in parts of 4 MiB. See [following the old server](../cutover.md#news-only-says-where-to-look).

**Test.** `FollowTest.aGroupTooLargeForOneRequestIsFollowed`
