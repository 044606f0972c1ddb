# A second recover skipped the recycle bin

**Found by** a model, testing the operator's tools on real servers.

**How it showed.** A user who had once been added again came back a second time with her old password, and without her lock and groups.

**Cause.** The bin was asked for the backup's key, which an entry that was added again no longer has.

**Fix.** `DeletedCopies` looks for the `entryUUID`, with one pass over the bin for each request.

**Test.** `RescueTest.recoverTakesTheBinFirstAndItsDryRunSaysTheSame`
