# Follow left an entry in the wrong unit

**Found by** a model, testing clients and connectors on real servers.

**How it showed.** After a unit was renamed and its name used again, ann ended under the renamed one.

**Cause.** A new parent was found by its DN.

**Fix.** A copy names its parent by `entryUUID`, and waits until that is there. A renamed unit starts another comparison.

**Test.** `FollowTest.oneRunSettlesSwappedAndReusedNamesAndTheNextChangesNothing`
