# A swap beat a replace that the same server took

**Found by** a model, by reading a change and testing it on real servers.

**How it showed.** Two clients of one server raced a delete and add against a replace. Both succeeded and the swap's value stayed, in 29 of 120 races.

**Cause.** The swap went to the owner, which had not seen the replace and gave the swap a later version.

**Fix.** The owner first waits for all that the client's server had stamped, and gives the swap a version just below its arrival. This rests on the servers' clocks, whose difference leaves a window of that size.

**Test.** `ConditionalWriteTest.aSwapAwaitsWhatOtherClientsOfItsServerHaveWritten` and `CountersTest.aSwapLosesToAReplaceThatWasMadeSinceItsArrival`.
