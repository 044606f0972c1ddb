# A slewed clock kept a lease for longer than its hold

**Found by** a model, testing real servers whose clocks it set or slewed.

**How it showed.** A server whose clock ran 8.3% slow lost touch with its site, and answered without a write that the site had acknowledged.

**Cause.** A lease of 120 ms and a hold of 125 allowed for 4% between two clocks. The owner's lease allowed for 10%.

**Fix.** `Timing.SLEW_PERCENT` states the bound, and both orderings are checked against it. A lease lasts 100 ms, and a new owner waits 2.45 s. See [clocks that run at other rates](../clock-rates.md).

**Test.** `ClockRateHistoriesTest.aLeaseOnTheSlowestClockEndsBeforeItsHoldOnTheFastest`. `BrokenLeaseRulesTest` shows that it fails with a lease of 120 ms.
