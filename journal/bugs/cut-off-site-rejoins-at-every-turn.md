# A cut-off site rejoined at every turn

**Found by.** A model, by a search of the simulator's seeds (400507 at `a1d89fe6`). It was not reproduced on real processes.

**How it showed.** Four servers sent each other news of the WAN without end.

**Cause.** A change is overdue after 650 ms, but prompt for 450 ms and a round trip. On a long line it was both, so a server was cut off in one turn and rejoining in the next.
Each rejoin sent news, which made its mates rejoin.

**Fix.** A server does not rejoin while the reason to be cut off holds.

**Cost.** On a line of over 650 ms, a rejoin may wait for the next confirmation.

**Test.** `LongLineHistoriesTest.aSiteWhoseLongLineFailsDoesNotRejoinAtEveryTurn`.
