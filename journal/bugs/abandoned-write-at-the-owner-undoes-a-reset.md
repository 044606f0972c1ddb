# An abandoned write at the owner undid a reset

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A site was cut off, so the owner held a job's write for 5 s. The job left, and the help desk reset the password. The job's password then came back on every server.

**Cause.** The owner neither heard that the client had left, nor dated the write by its arrival.

**Fix.** It now does both: see [one date](../one-date-for-a-write.md).

**Test.** `WaitingWriteTest.norDoesOneThatWaitsForTheOwner`, and `OwnerHistoriesTest.theOwnerHearsThatAClientHasLeft`.
