# Clones that have left stay voters

**Found by.** A model found it, testing sites and leases on real server processes.

**How it showed.** Two discarded clones had left the status but were still voters, so the next reverted server never opened.

**Cause.** An expiry changed only the topology, and a voter set never shrank.

**Fix.** The leading voter proposes a set without the expired ones, through the usual ballot. See [expiry](../expiry.md).

**Test.** `ExpiryHistoriesTest.discardedClonesStopBeingVoters`.
