# The change log's attributes were indexed as references

**Found by** `SyncTest`, before any release.

**How it showed.** After a rename, a poll returned a group that had not changed.

**Cause.** Every attribute that holds DNs follows its entries, and gets an index. `targetDN`, `newRDN` and `newSuperior` joined the schema with the change log, so every server read all its entries to build three empty indexes. Until an index of references is ready, a rename counts as a change of every group.

**Fix.** Supplied attributes do not follow names. These three record the name that an entry had, and no entry stores them.

**Test.** `SyncTest.onlyAMembersOwnGroupsChangeWithIt`
