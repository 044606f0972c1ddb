# The status called a closed server serving, and offered to remove one that was up

**Found by** a model, following the manual on real servers.

**How it showed.** Of three servers, one was down and a second reverted. The third closed its LDAP port, but the table said `serving`. Its advice ended in `ratchet remove` for both others.

**Cause.** The state said only whether a server had passed its gate. The advice named every member that granted no lease, and one at its gate grants none.

**Fix.** The table says `closed`, and does not count that server as serving. The advice names only the members that are out of reach.
The JSON and the console keep the state `serving`, beside the alarm, since commands choose by it a server that can take their orders.

**Tests.** `GuardsTest.theStatusCountsNoClosedServerAsServing`, `MemberHistoriesTest.aMateAtItsGateIsNotOfferedForRemoval`.
