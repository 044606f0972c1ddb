# Resting clones delay other servers' conditional writes

**Open. Found by** a model. The rule that [clones give way](../clones-give-way.md) is newer than 0.7.0.

**How it shows.** Take five servers of 105,000 entries in two sites, and three clones on cores that other programs keep busy. Stall a mate until the clones log that they give way.
An old server's conditional writes, two a second, then took 40 to 390 ms, and up to 490 in another run. Once each clone had had a client they took 30 to 65, and once 155. Plain writes did not wait, and none failed.
It did not show in two trials with one site and ten times the writes.

**Likely cause,** from the code alone. The owner's wave asks every neighbour in the tree, and `ClusterCatchUp.goesOnWithout` gives one up only when it has been quiet for a while. A clone that rests for 1.2 s is such a neighbour, and `Newcomer.awaited` does not know it.

**Not tried.** A clone could stop resting while waves come, or say at once that it lags, so that it is left out.
