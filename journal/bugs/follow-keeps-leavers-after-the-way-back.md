# Follow kept leavers who had once been added in Ratchet

**Found by** a model, testing clients and connectors on real servers.

**How it showed.** After the way back and a new import, a user who was deleted on the old server still signed in.

**Cause.** An `entryUUID` of version 8 was taken for an entry of this cluster.

**Fix.** An imported entry is the old server's, whatever its `entryUUID`.

**Test.** `FollowTest.oneRunSettlesSwappedAndReusedNamesAndTheNextChangesNothing`
