# Clone waits for expired clones

**Found by.** A model found it, testing sites and leases on real server processes.

**How it showed.** New clones under the host names of discarded ones never opened.

**Cause.** They inherited the witness lists of their addresses, with the expired clones in them.

**Fix.** A new clone at another clone's address skips that address's expired witnesses if it cannot dial them, and joins as a young server. See [expiry](../expiry.md).

**Test.** `ExpiryHistoriesTest.aNewCloneDoesNotWaitForTheExpiredWitnessesOfItsAddress`.
