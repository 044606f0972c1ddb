# `open-for-reads` opened nothing on a drained server

**Found by** a model, testing the operator's tools on real servers.

**How it showed.** A drained server went back to its gate. The command said that it answered reads, and its port stayed closed.

**Cause.** A drain [now outlasts its run](unreadable-token-ends-a-drain.md), and the command did not look for one.

**Fix.** It fails, and says to end the drain first. Ending it unasked would put clients on a server that someone may be about to revert.

**Test.** `GuardsTest.noCommandClaimsToHaveOpenedAServerThatStaysDrained`.
