# A suspended read-only server ignored a right guess

**Found by** a model, testing real servers after reading a fix. No release had it.

**How it showed.** Its machine slept for 45 s, and its source lacked the cluster's time. It went on showing a membership that had ended by both machines' clocks.

**Cause.** Once told the time, it went by its uptime and [ignored every guess](source-without-the-time-turns-a-read-only-servers-time-back.md).

**Fix.** A guess moves the time ahead as far as the machine's wall clock agrees, counted from when the time was last told. We do not count from the last guess, since one that had waited out the suspend would then spoil all later ones.
A later fix counts suspends by `CLOCK_BOOTTIME`, so that rule is now only for a pause that the host hides. If the guess and the wall clock are both fast, the time is ahead by the lesser error until a source has the time.

**Tests.** `SourceClockTest.aSuspendCountsOnceWhateverComesNext` and `aGuessMovesItAheadAsFarAsTheMachinesClockAgrees`. We ran the steps above on real servers too.
