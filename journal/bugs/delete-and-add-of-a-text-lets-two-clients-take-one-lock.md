# Two clients took one lock by a delete and an add

**Found by** a model, in black-box testing of real servers.

**How it showed.** Two clients at two servers each deleted the value "free" and added their own name. Both succeeded.

**Cause.** A delete and add went to the owner only if the value was a number.

**Fix.** [One place routes every write](../one-route.md). Any such swap goes to the owner while that is in reach.

**Test.** `ConditionalWriteTest.onlyAWriteThatRestsOnASharedValueGoesToTheOwner`.
