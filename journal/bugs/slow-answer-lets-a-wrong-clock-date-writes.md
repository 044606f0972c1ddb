# A slow answer let a wrong clock date writes

**Found by** random seed 9200377, just before this fix. It has not been shown on real servers.

**How it showed.** A server's own clock was a day behind. One voter's answer to the question for the time took 1.7 s, and the server's next write was dated 1.7 s early.

**Cause.** The cluster's time is held as two bounds, and a server goes by the one that is nearest to its own clock. A slow answer gives wide bounds, which the held ones narrow if the two overlap.
That voter's clock had slipped by 30 ms, so they just missed each other. That was taken for a clock that had been set, and the wide bounds replaced the narrow ones.

**Fix.** If a new measurement misses the held time by no more than a leap of 250 ms, the held bounds move just into it, and keep their width.
A clock that is really set by more, during such a slow answer, still leaves wide bounds until the next question, 2 s later.

**Test.** `ClockHistoriesTest.aSlowAnswerGivesAWrongClockNoRoom`, for a fast clock and a slow one.
