# A cut of a quick WAN holds up a server's reads (fixed)

**Found by.** A model that read the panel's rules against the promise that reads go on in a cut. It came with [the panel](../a-panel-grants-short-leases.md), and was never released.

**How it shows.** In the simulator, two sites of five were 2 ms apart, and one saved 4,000 writes a second. In 7 of 10 cuts, one of its servers stopped answering reads. With the long leases none did, and neither did any at 40 ms.

**Cause.** The server's journal had a write that the cut had caught, and behind it one that had crossed. Its mates showed the second, so it was named a laggard after 6 ms and the round trip.
Its excuse, that it waits for the WAN, came only after 30 ms of standstill. Its hold had lapsed by then, and the next floor named a change that it could not show until the site saved alone.

**Fix.** Each ask says whether its sender shows all that has reached another site, with more on its way. The panel goes on renewing such a lease, whatever a gatherer says. A store that stands still cannot claim that, and a server that is silent still lapses.
Calling every wait a standstill would have been simpler. But nearly every change waits for the WAN, so hardly any hold would lapse.

**Test.** `RoundHistoriesTest.aCutOfAQuickWanUnderLoadHoldsUpNoReadThatItsWritesHaveNotTouched`.
