# Two recovers at once repeated entryUUIDs

**Found by** a model, testing the operator's tools on real servers.

**How it showed.** Two administrators recovered one unit on two servers of a site, and dozens of users existed twice.

**Cause.** Each server gave the added entry a key from its own pool, and checked the `entryUUID` against its own entries only.

**Fix.** The key follows from the `entryUUID`, so the two adds merge. See [one entry for an entryUUID](../one-key-a-uuid.md).

**Test.** `CopyIdentityTest.twoCopiesBecomeOneEntry`
