# When the two oldest servers freeze together, writes wait for half a second

**Found by.** A tester, who froze the room of a site's two oldest servers. The promise is 0.2 s.

**Cause.** A server left its silent parent after 100 ms, and took the next oldest. That one counted as usable until it had been silent for 450 ms, and a new parent was not judged for as long.

**Fix.** Once a parent in the same site has been silent for 50 ms, its child sends an echo to all the mates that could replace it. It then passes over those that have not answered. A new parent in the same site gets 100 ms like any other. That alone would cost 100 ms for each silent server in turn.

| Simulated site, with one more server frozen | Longest write before | Now |
|---|---|---|
| Nine, the root crashes and the next freezes | 365 ms | 102 ms |
| Twelve, the three oldest freeze | 474 ms | 101 ms |
| Nine, the two oldest freeze, and the other one is a gatherer | 449 ms | 221 ms |

**Cost.** One echo to each older mate whenever a parent misses a pulse by 20 ms.

**Still open.** In the last row the tree is whole after 100 ms, but the silent servers are named late only after 120 to 160, and their leases must then run out. A WAN link whose far end and standby freeze together is not probed.

**Why the simulator missed it.** Its oldest servers are neighbours on the ring of witnesses, which then still carries every change.

**Tests.** `SilentRoomTest`.
