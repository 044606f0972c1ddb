# The time went back though a voter's clock was ahead

**Found by** a tester, on real servers.

**How it showed.** Two of three voters' clocks went back an hour, and the third was 3 s fast. The cluster's time went back too, and an account that had ended signed in.

**Cause.** The rule is that the time goes back only when every voter's clock is behind it. The code asked whether some clock was near it, so one that was ahead counted as one that was behind.

**Fix.** It asks whether some clock is not behind.

**Cost.** A cluster whose time is too far ahead now keeps it until the last fast voter's clock has been set right.

**Test.** `ClockHistoriesTest.norWhileOneIsAhead`
