# A slow write escaped the check after a stall

**Found by** CI on a slow host, where `StalledSwapTest` once got success in place of (52).

**How it showed.** A delete and add waited through a stall, and was then made although another client had set the old value again.

**Cause.** After a stall the server notes what changes touch, until 250 ms after it has caught up. Later writes are told apart by their dates. But a write that arrived in that time, and took longer to be made, was neither noted nor newer by its date.
Holding that write for 300 ms gave the same wrong answer. We have no trace of the first failure, so it is not proven that this was its cause.

**Fix.** A write is noted by when it arrived, and not by when it is made.

**Test.** `StalledSwapTest.evenIfThatWriteTakesLongerThanTheCatchUpAfterTheStall`
