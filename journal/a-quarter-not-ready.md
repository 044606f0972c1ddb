# A quarter of the fleet was not ready

**Status:** followed by [Leases and WAN links on noisy hosts](leases-and-links-on-noisy-hosts.md), which races the rules that this entry proposes.

## The problem

In [the trial at full size](where-the-time-goes.md), a median of 82 of 320 servers failed `/ready` at any moment, though the machines were 28% idle. Sites logged 143 changes of their WAN link in 630 s.
Both come from one verdict, that a server [lags](holders-that-lag.md). We guessed that it was too quick, and that `/ready` needed a higher bar.

**The guess was wrong, and `/ready` is unchanged.** Those servers did serve far worse. But the verdict itself causes part of that, since it costs a server its read lease.

A model found this in that run's logs and samples, of commit 2f31f53d. It left out the clones and the two sites that were cut off or killed, which leaves 273 servers. A median of 70 of them lagged. Their logs agreed with `/ready` in 98.6% of the samples.

## Did they serve worse?

Metrics were read every 15 s. A cell is the median, over such windows, of the mean time inside the server. *Stolen* is the share of time that the host took in that window.

| Stolen | Windows: fit, lagging throughout | Search, ms: fit, lagging | Modify, ms: fit, lagging |
|---|---|---|---|
| Under 5% | 4,450, 158 | 0.9, 26 | 65, 145 |
| 5 to 10% | 1,704, 183 | 1.2, 29 | 69, 160 |
| 10 to 20% | 1,047, 258 | 1.5, 30 | 72, 170 |
| 20 to 30% | 307, 320 | 3.4, 32 | 85, 186 |
| More | 80, 1,194 | 4.6, 73 | 97, 366 |

At the median, a lagging server's searches took 42 times as long as those of its site's fit servers in the same window. The factor was over four in all but under 1% of the 2,113 windows, and in 7% of the fit ones.
In 606 windows that lagged for only most of the time, it was 14. So a higher bar for `/ready` alone would only have kept clients on servers where they waited.

A balancer would not have cut clients off at each spell, because a slow server answers 404 for its first 30 s. Of 775 spells that ended, 288 had the least length of 10 s, and 203 outlasted 30 s. By the logs, a median of 45 of the 273 had lagged for that long, and so said 503.

## What the verdict itself costs

A site names a server late for as long as it says that it lags, so each of its requests waits for a floor. On hosts with under 5% stolen, at least 16 of those 26 ms were the wait for a lease, and 0.8 the collector. Stages are recorded only for requests of over 20 ms, so the rest is not known.

That goes on through the ten good seconds, which were about 18% of all lagging time. In the shortest spells, a server logged a median of 386 slow searches in 5 s, and 56 once it was fit again. Servers on the quietest hosts usually logged 7.

## Why they stalled

**Mostly the hosts were to blame.** In 57% of the lagging seconds, a fifth or more was stolen. Only 25 of 823 spells began with under 3% stolen. Another 317 began with 3 to 10%.

Most of those 342 began when the machine's three cores were nearly full for a few seconds, which its mean hides. The table counts fit seconds with under 10% stolen. Its rows overlap, and show what came together, not what caused what.

| In the last 3 s | Spells | Spells in 1,000 s: with it, without |
|---|---|---|
| The machine was under 15% idle | 282 | 36, 0.7 |
| Merges, strips and the fold took over 0.4 of a core | 153 | 7.0, 2.4 |
| The collector took over 0.1 | 102 | 20, 2.5 |
| It sent over 6 MB/s, as we expect of a parent or a gatherer | 84 | 11, 2.8 |
| Both merging and such sending | 29 | 30, and 1.9 with neither |
| RocksDB's compaction took over 0.2 | 40 | 13, 3.1 |
| The optimising compiler took over 0.1 | 19 | 13, 3.3 |

Before a spell, a server used 1.75 cores where it usually used 1.3, and 3 to 4 of its threads waited for a core where 1.5 usually did. The largest rise was in the merges of new layers, from 0.12 to over 0.3 of a core. They never rest, and [have the ordinary priority](aftermath-of-a-mount.md).
Compaction took 0.04 on average then, and the compiler 0.03, so neither is the main cause. All else on the machine, which includes the tunnel, rose from about 0.55 to between 0.6 and 0.7.

**A role seems to wear out its holder.** Of 78 servers that took over their site's WAN link, 26 lagged within 10 s, and 39 within 30 s. Among all fit servers, about 6% did within 10 s. A holder that recovers then takes the link back, since the choice goes by rank.

## Two milder rules

A simulated site of nine took 200 writes a second, with hops of 1.5 ms. Two servers stalled for the given share of the time, and the others for 2%. Each cell has two seeds of 20 s. The commit "Try two milder rules for a server that lags" has the switches.
These ran before [ten good seconds were counted only once](bugs/recovered-server-fails-ready-twice-as-long.md), which lengthens their spells.

| The two stall for | Today: time called slow; read p90, ms | Lagging does not end the lease | A bar of 25% lost, not 5 |
|---|---|---|---|
| 8% | None; 0, 0 | The same | The same |
| 15% | 37 and 45%; 4.0, 5.8 | 37 and 45%; 3.9, 3.7 | 35 and 5%; 3.9, 3.6 |
| 25% | 90 and 100%; 8.3, 9.3 | 92 and 100%; 8.1, 9.0 | 92 and 95%; 8.2, 9.1 |
| 40% | Always; 14, 15 | The same | The same |

Neither helps a server that stalls steadily, because its site finds that it straggles, and ends its lease anyway. The others' write p99 was 25 to 34 ms under all three rules.
At 15%, servers were called slow while their median read waited for 0.5 ms or less. The site's own verdict (`Lateness`) does that too. The trial's build did not have it, and its logs name a late server only once a minute, so they cannot say what it would add.

After a burst the rules differ. One server lost 30% of its time for 4 s. Its median read then waited over 4 ms for 11 s more today, and waited for only 4 s more when lagging did not end its lease. The others' write p99 was 13 to 15 ms either way.

## What we propose

None of this was built then. Each part changes whom a site waits for, and needs a run on separate machines, since the simulator has no merges that fill a server's cores.

1. **A lease follows only what the site sees.** A server that is late or straggles loses it, and one that merely says that it lags keeps it. The choice of witnesses relies on a lagging mate being named late, so it must then ask `Peer.lags` itself. Lossy servers have to be measured again.
2. **Then `/ready` follows the lease.** A server is slow when it has gone without one for most of each of three seconds, since that is when its clients wait. Sites of one or two keep today's test, because they name no laggard. This must not come before the first step.
3. **It takes more to lose a role than to be refused one.** A server that lags gets no new role, as today. The holder of a WAN link, a parent or a gatherer gives up only once it has lost over a quarter of each of three seconds, and four times the median. The quarter is a guess, since the trial did not record the share that a server lost.
4. **A WAN link stays with a fit holder,** and does not go back to an elder that has recovered. That would spare the second move of each spell. But a site's servers now agree on their root by rank alone, so the holder would have to be announced.

The merges of new layers are the first load to spread out. A fourth core alone is not enough: [one site with four](where-the-time-goes.md#past-the-briefs-load) also had many servers out, under a heavier load, and before the ten seconds were counted only once.
