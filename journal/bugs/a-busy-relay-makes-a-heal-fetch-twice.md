# A busy relay makes a heal fetch twice

**Found by** a model, [on the rig](../figures-of-0.8.0.md#a-site-of-23-heals). No release had it. It cost time, and no answer was wrong.

**How it showed.** A site of 23 that was short of processor time healed over 200 Mbit/s in 44 and 45 s, where 0.7.0 took 28 to 31. Over twice the backlog's bytes crossed the line.

**Cause.** There were three.

1. A server [left a source that lagged](../holders-that-lag.md) for any reason, once one second had brought under 16 MB. Turns that are late for 5% of the time can cost a server its roles, but say nothing of a transfer.
2. In leaving, it declined that source's offer. The whole chain passes on the same offer, so it then saw no fetch in its site, and began another over the WAN.
3. `FetchPace` counted late turns as the server's own fault, so on a slow line equally busy mates all lagged.

**Fix.** A server also says whether it *holds up files*: it lags in a fetch or in supplying, or loses packets. Only that ends its loan or its place in a chain. Peers before format 6 neither get that word nor give it.
Whoever leaves a relay declines nothing, and joins the server before it. A server that serves counts its late turns against its fetch only while it lags.

**What lost.** Leaving a source only after three slow seconds. On a slow line every second is slow.

**What is left.** If the chain's first server holds up files, another fetches over the WAN, and the first goes on too. A starved source that is not itself fetching is kept, as in 0.7.0.
[On the rig](../figures-of-0.8.0.md#a-heal-beside-a-busy-relay) the backlog crossed once, but those runs show no gain in time.

**Test.** `BusyRelayTest`. Eight of its nine cases fail without the fix. The ninth guards against a ring, when the first server hangs.
