# A pipelined assertion missed the write before it

**Found by** a model, trying to break bound values on real servers.

**How it showed.** A client renamed a manager or added a member, and at once sent an update that asserted the new `manager` or `memberOf`. It got (122) in 40 of 40 tries.

**Cause.** Updates of different entries were ordered only by the names among their values, and not by those in an assertion.

**Fix.** An update that asserts an attribute which holds DNs is ordered with all others of its connection. Other assertions are pipelined as before.

**Test.** `PipelineTest.anAssertionOnANameWaitsForTheUpdatesBeforeIt`
