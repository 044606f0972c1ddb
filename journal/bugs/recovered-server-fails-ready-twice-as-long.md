# A server that had lagged failed `/ready` for twice as long (fixed)

**Found by** a model, which gave one of five real servers a quarter of its processor time for 8 s. It was never released.

**How it showed.** The server was ready again 22 and 30 s after the fault's end, where the manual says ten. In the second case `/ready` went from 404 to 503, at which a balancer drops the server's connections. Before [a site's verdict counted](../what-a-round-waits-for.md), the same steps took 10 and 19 s. The machine was busy in all four runs.

**Cause.** A site names a server late for as long as that server says that it lags, which includes its ten good seconds. `Lateness` counted those namings, and began its own ten seconds only afterwards.

**Fix.** A naming does not count while the server itself says that it lags. The same steps now take 10.5 and 11.0 s.

[Later](../leases-and-links-on-noisy-hosts.md), a site stopped naming a server late only because it says that it lags.

**Test.** `ReadSiteTest.aServerThatWasStarvedHasItsLeaseAndIsReadyWhileItStillSaysThatItLags`.
