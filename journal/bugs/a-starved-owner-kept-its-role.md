# A starved owner kept its role, and slow witnesses theirs

**Found by** a model, on real 0.7.0 servers, one of which got a tenth of a core.

**How it showed.** Adds under a unique rule got busy (51) in every site, for as long as the owner was starved. In another trial, a healthy server between two starved witnesses answered reads 50 times more slowly.

**Cause.** Only the tree and the choice of gatherer heeded that a server was starved. Nothing noticed lost packets at all.

**Fix.** [One word](../holders-that-lag.md) now covers both faults, and every role goes by it.

**Test.** `SickRolesTest.aSickOwnerIsReplaced` and `twoSlowWitnessesAreReplaced`, and the audit's `starved-servers` and `lossy-servers`.
