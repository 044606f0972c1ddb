# A clock that was once ahead stopped all trims

**Found by.** A model, in testing wrong clocks and rejoining on unchanged 0.4.0 servers.

**How it showed.** A server ran for three seconds with its clock a year ahead. It trimmed nothing afterwards, and neither did a server seeded from it.

**Cause.** A trim stopped at the first segment that was not old enough, and that one was dated next year.

**Fix.** A segment from the future goes with the first old one that follows it. A segment also ends when the clock is set back by more than a
segment's time.

**Test.** `TrimHistoriesTest.aClockThatWasOnceAheadHoldsUpNoLaterTrim` and `FileJournalTest.aSegmentFromTheFutureGoesWithTheFirstOldOneAfterIt`.
