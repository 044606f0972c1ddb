# Busy wan and site revert lose writes

**Found by.** A model found it, testing sites and leases on real server processes.

**How it showed.** With photos on a WAN of 8 Mbit/s and no cut, a site said that it was cut off. Its revert then lost 152 of 152 acknowledged writes.

**Cause.** A site was cut off once one change had waited 650 ms, whatever the link was doing.

**Fix.** The receiver of a link says whether it hears the sender and takes its changes, and that word is passed through the site. No site is cut off while it holds. A write that queues on such a link waits for up to 60 s. See [progress and detours](../progress-and-detours.md).

**It came back on a busy host.** With four labs on four cores, 13 of 16 runs still lost writes. The first guess was that the servers no longer heard each other. A log line at each cut showed that they did.
Short pauses kept moving the WAN link to other servers, and the new link's own messages then waited behind the photos. Its far end's word was out of date, and its list of witnesses reached the voters later than the 3 s allowed.
Now a new link to a server that is heard and serving counts as open until its far end says otherwise, for at most 10 s, and the voters' 3 s begin once the list has crossed. Under the same load 8 of 8 runs then lost nothing.
A first version overrode any word of "closed" on a new link, and a cut in one direction then paused writes for 1.8 s. So "I do not use this link" is now a word of its own.

**Test.** `WanFailoverHistoriesTest.aSlowLineCutsNoSiteOff` and `takingOverASlowLineCutsNoSiteOff`.
