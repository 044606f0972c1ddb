# The help desk is told to remove a healthy server

**Found by** a model, using the page.

**How it showed.** On a server that was cut off, a search, an action and a sign-in each answered with the advice to run `ratchet remove` on the two servers that still served.

**Cause.** The refusal is worded for an operator, and was passed on to anyone.

**Fix.** The sign-in and the page's paths answer that another server should be used. The status and the operators' paths keep the advice.

**Test.** `HelpDeskTest.duringACutThePageVouchesForNothing`.
