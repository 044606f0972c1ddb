# A finished tree delete counted as unfinished after a purge

**Found by** a model, reading the code. A unit test confirmed it.

**How it showed.** Once the top of a large tree delete was purged, a restarted server took the tree for hidden again. It was not tried on real servers.

**Cause.** Only the top's record said that the delete had ended.

**Fix.** A top that has no record, and gave up a name by a delete, has ended too. The record of former names is never purged.

**Test.** `TreeDeleteTest.itStaysEndedOnceItsTopIsPurged`.
