# Survivor of lost voters never converges

**Found by.** A model found it, testing sites and leases on real server processes.

**How it showed.** A server trimmed with three voters, which were then reverted and let the other side trim too. Neither side could supply the other again.

**Cause.** Reverted voters forget the trims that they allowed.

**Fix.** A voter that opens without a trusted majority, beside another suspect voter, lists the servers that it has not heard. Nobody trims until the leading voter has pulled from each, or it has left. Journals grow meanwhile, and the log says whom they wait for. A majority that is removed, and not reverted, is not covered.

**Test.** `ForgottenHistoriesTest.theSurvivorOfLostVotersIsHeardBeforeAnyoneElseTrims`.
