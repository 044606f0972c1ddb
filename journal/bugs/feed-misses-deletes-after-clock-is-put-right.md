# The feed missed deletes after a clock was put right

**Found by.** A model, testing unchanged 0.4.0 servers with wrong clocks.

**How it showed.** A client got its cookie while the server's clock was two hours ahead. It kept 20 people who were deleted after the clock was put right.

**Cause.** Tombstones are indexed by their time of arrival, and the search for them began an hour before the cookie's time.

**Fix.** `ArrivalMinutes` stores what the clock said for each stretch of the journal, so the bound comes from the cookie's USN and no clock is trusted. It takes one small key for each minute that has a change. Distrusting only cookies from the future would have missed a client that comes back two hours later.

**Test.** `ChangedEntriesTest.aDeleteIsFoundAfterTheClockWasSetBackAndForth`.
