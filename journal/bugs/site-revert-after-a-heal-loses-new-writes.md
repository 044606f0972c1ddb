# A site that is reverted just after a heal loses new writes

**Found by** a model, testing sites on real servers with a slow WAN.

**How it showed.** While 25 MB of a cut's backlog crossed a line of 8 Mbit/s, a user was deleted and another added. The site was reverted, and both writes were gone.

**Cause.** A site counts as cut off until its backlog has drained, and saves on its own servers meanwhile.

**Fixed later,** by [saving alone only when alone](../saving-alone.md). At first, making new writes wait for the backlog [was built](../two-site-remedies-that-lost.md#new-writes-queue-behind-a-heals-backlog), and passed this case.
It stopped the site's writes for as long as the backlog took: 30 s here, and over two minutes at 2 Mbit/s.

Sending new writes ahead of the backlog was not built. A server holds each run's changes as an unbroken series, and vectors, trims and session tokens all rest on that.

Behind a backlog of over 2,500 changes, a site now [saves alone again](../writes-during-a-heal.md), and each answer says so.

The status says that the site is cut off for just as long, and `status --safe-to-revert` refuses.

**Test.** `LongLineHistoriesTest.newWritesWaitForTheSitesOwnBacklogAndAreThenInTwoSites`.
