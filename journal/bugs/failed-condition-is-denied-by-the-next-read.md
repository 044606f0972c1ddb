# A read denied what a failed condition had just said

**Found by** a model that tested 0.8.0 on real servers.

**How it showed.** Behind a backlog, a client in a clinic read 1000, got noSuchAttribute (16) for its compare-and-set of 1000, and read 1000 again.

**Cause.** A server waited 2 s to show what the owner had seen, and then passed a refusal on all the same.

**Fix.** Such a refusal becomes busy (51). A code that may stand for a write, such as timeLimitExceeded (3), stays.

**Test.** `OwnerRouteTest.aFailedConditionThatThisSiteCannotShowYetIsBusy`
