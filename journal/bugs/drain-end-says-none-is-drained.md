# `drain --end` said that no server was drained

**Found by** a model, testing the operator's tools on real servers.

**How it showed.** A drained server was paused. `drain --end` with its name exited 0, and the server stayed closed afterwards. 0.4.0 does the same.

**Cause.** A server that did not answer counted as not drained.

**Fix.** The command names each server that it could not tell. It exits 1 if that server or its site was named. With no names it still exits 0, since a cluster may have a server that is down for other reasons.

**Test.** `GuardsTest.noCommandClaimsToHaveOpenedAServerThatStaysDrained`.
