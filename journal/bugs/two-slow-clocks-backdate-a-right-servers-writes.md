# Two slow clocks dated a third server's writes an hour back

**Found by** a model, testing the [agreed clock](../agreed-clock.md) on real servers. That fix had brought the bug in.

**How it showed.** Two of five clocks were an hour behind, and a cut left them with one right server. A write there lost to an earlier one beyond the cut.

**Cause.** Only the clocks in reach voted, so the cut made a majority of the two.

**Fix.** For a day, the last reading of a server that is out of reach still votes for this server's own clock, if it agrees with it.

**Test.** `ClockHistoriesTest.aCutDoesNotLetAFewWrongClocksOutvoteARightOne`, which fails both ways without the fix.
