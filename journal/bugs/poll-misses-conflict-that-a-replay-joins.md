# A poll missed the end of a conflict after a crash

**Found by.** A model, reading the journal.

**How it showed.** A rival was added and deleted within one batch, as in a replay. Neither the entry that had lost its name nor its group was dated. It was not seen on real servers.

**Cause.** Only a batch's net effect was looked at, though a client may have polled between its changes before the crash.

**Fix.** A name that is taken and left within a batch dates its other claimants and their groups.

**Test.** `DisplacedEntriesTest.aConflictWithinOneBatchDatesItsLoserAndItsGroups`.
