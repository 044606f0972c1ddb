# Busy wan and site revert lose writes

**Found by.** A model found it, testing sites and leases on real server processes.

**How it showed.** With photos on a WAN of 8 Mbit/s and no cut, a site said that it was cut off. Its revert then lost 152 of 152 acknowledged writes.

**Cause.** A site was cut off once one change had waited 650 ms, whatever the link was doing.

**Fix.** The receiver of a link says whether it hears the sender and takes its changes, and that word is passed through the site. No site is cut off while it holds. A write that queues on such a link waits for up to 60 s. See [progress and detours](../progress-and-detours.md).

**Test.** `WanFailoverHistoriesTest.aSlowLineCutsNoSiteOff`.
