# Every discarded clone cost each server a dial a second, for ever

**Found by.** A model, in reading an [earlier fix](new-server-misses-expired-clones.md). It was not reproduced on real processes.

**How it showed.** With 82 expired clones in a simulated site, each server dialled 82 times a second. Weekly clones at fresh addresses add up for years.

**Cause.** All were dialled alike, and each counted as a mate after a start or a pause.

**Fix.** Only the latest 32 are. Of the rest, one is dialled each second. An old one that lives behind a cut, and reaches only a server that it has never heard of, is found later.

**Test.** `ExpiryHistoriesTest.discardedClonesAreDialledAtABoundedRateAndEachInItsTurn`.
