# A clock jump closed a read-only server whose source guessed

**Found by** a model, testing real servers after reading a fix. No release had it.

**How it showed.** Its machine's clock jumped 40 days ahead, while its source lacked the cluster's time. It was linked and had caught up, but kept its port closed.

**Cause.** The offline limit and the permit count a jump until the next answer, and a guess no longer counted as one.

**Fix.** Once the server has been told the time, a guess clears the jump, apart from [what it confirms](suspended-read-only-server-ignores-a-right-guess.md). A server that has not been told the time since its start still goes by the later clock, and so closes.

**Test.** `SourceClockTest.aGuessMovesItAheadAsFarAsTheMachinesClockAgrees`. We ran the steps above on real servers too.
