# One slewed clock ran a cut-off site ahead

**Found by** a model, testing real servers whose clocks it set or slewed.

**How it showed.** One machine's clock ran 8.3% fast for a minute of a cut. Its whole site dated writes 5 s ahead, and an older password won.

**Cause.** The cluster's time was kept against the uptime, which Linux slews too. In a cut each server took the latest time that a peer held.

**Fix.** The time is kept against the uptime less what was slewed, and small differences between three or more servers go to their median. See [clocks that run at other rates](../clock-rates.md).

**Test.** `ClockRateHistoriesTest.aSlewedClockMovesNoDateInACutOffSite`, with sites of two and three, `twoSoundOscillatorsOutvoteAThird`, and `SlewTest`.
