# A paused read-only server turned its time back

**Found by** a model, in the final check of the promises on real servers.

**How it showed.** A read-only server was paused for 2 s while a poll's answer was on its way, and then lost its sources. It showed a member for 2 s past her end.

**Cause.** It took the time in each answer for the present time, however long the answer had waited.

**Fix.** It adds the wait. The best earlier answer says how far the source's monotonic clock leads its own, which gives a lower bound. [An upper bound](slow-answer-turns-a-read-only-servers-time-back.md) came later. A pause that its own clock misses is not made up for.

**Test.** `PullerTest` and `SourceClockTest.anAnswerThatHasWaitedDoesNotTurnTheTimeBack`. We ran the steps above on real servers too.
