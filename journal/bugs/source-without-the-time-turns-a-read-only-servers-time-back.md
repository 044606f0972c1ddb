# A source without the time turned a read-only server's time back

**Found by** a model, in black-box testing of real servers.

**How it showed.** A cut-off site restarted with slow clocks, and said busy (51) to the sign-in of an account that had ended. Its read-only server, which had run on with the right time, signed that account in.

**Cause.** The source sent [its guess](../without-the-time.md) as the cluster's time.

**Fix.** The source says that it is a guess. A read-only server that has been told the time takes it only [if its own clock agrees](suspended-read-only-server-ignores-a-right-guess.md), and one that has not takes the later of the guess and its own clock. A source of 0.6.0 does not say it.
We did not let such a source refuse polls, since it may hold changes that the read-only server lacks.

**Test.** `PullerTest` and `SourceClockTest`, which do not cover the source. We ran the steps above on real servers too.
