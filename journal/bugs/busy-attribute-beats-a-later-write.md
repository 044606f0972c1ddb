# A busy attribute beat a later write

**Found by** a model that tested 0.8.0 on real servers.

**How it showed.** In a partition, one site pipelined 300 replaces of a `title`. The other replaced it 10 ms after the last answer. That write was lost for 6 to 23 of 30 people.

**Cause.** Each write adds one to a version that counts milliseconds. It could lead the clock by 50 ms, and was answered at once.

**Fix.** The answer waits until the clock has reached the version. Allowing no lead at all was rejected on paper: a turn has one time, so it would take one write of an attribute a turn.

**Test.** `OrderHistoriesTest.aBurstIsAnsweredOnlyOnceTheClockHasReachedItsVersions`

**Cost.** A write of an attribute that takes over 1,000 a second, or whose last write came from a clock that is slightly ahead, is answered up to 50 ms later.
