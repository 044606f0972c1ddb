# `drain` passed both keepers, and the history was lost

**Found by.** A model, following the manual on real servers.

**How it showed.** It called both safe to revert. Afterwards `history` lacked a change for good.

**Cause.** The check found no obstacle if no keeper stayed, or if one gave an error.

**Fix.** A keeper is safe only if another serves and says that it lacks nothing. No wave of `maintain` takes them all. With only two keepers that [refused too much](drain-of-two-fails-if-both-keep-the-history.md).

**Test.** `HistoryKeepersTest`, `MaintainTest`, `WavesTest.aWaveLeavesAKeeperOfTheHistoryAndTheLastOneComesLast`.
