# Expired clone keeps a server closed

**Found by.** A model found it, testing sites and leases on real server processes.

**How it showed.** A reverted server waited for a witness that had expired, and `ratchet remove` said that there was no such server.

**Cause.** The status listed only active servers, and `remove` looks names up there.

**Fix.** The wait is right, since that witness may hold the only other copy. The status now lists an expired server while a gate waits for it or it is a witness or a voter, so `remove` takes its name or address. See [expiry](../expiry.md).

**Test.** `ExpiryHistoriesTest.aRevertedCloneWaitsForItsExpiredWitnessAndNamesIt`.
