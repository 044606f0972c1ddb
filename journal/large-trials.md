# Running size, load and faults together

**Status:** partly replaced by [A trial as steps that anyone can repeat](trial-steps.md).

**Problem.** Size, load and faults had each been tried alone, and 320 servers not at all since acknowledgement changed. [Scale](../docs/scale.md) has the final runs.
This is how we got there, and what the other runs showed.

**A fixed schedule.** Each machine plays its own share of one timed list of faults, so a whole site fails within a tenth of a second. A server skips a site's loss if its log says
that it is cut off or not serving, because such a loss may lose writes. None was skipped with 25 s between losses. A site's revert swaps in the disk that its last loss left, so
it needs no pause for a snapshot. Power cuts work [as in the audit](audit-power-and-stages.md).

| Run | Cores a server | Outcome |
|---|---|---|
| 46 servers, 1M entries, full load, before writes went in [rounds](write-rounds.md) | 1 | Promises kept. Over a fifth of reads were given up, and the logs had 52,294 lines about late servers. |
| 46 servers, 20M entries, 8 losses of a site, also before rounds | 3 | Promises kept, 0 of 752,711 stale. Reads failed while sites were lost: 473,000 in 200 s. |
| 320 servers, 100,000 entries, 2% of the reads, also before rounds | 0.4 | Promises kept, but every core was full. The logs had 2,350 lines about a cut-off site, and one WAN link carried 22 copies. |
| 46 servers, 20M entries, 20 losses of a site | 4 | Promises kept, and no read failed. |
| 320 servers, 1M entries, full load | 1.75 | Promises kept. One site failed reads. |

**What is open.**

- A site of 23 has a high cost even at light load. We did not separate leases from cold compilers and tunnels.
- One slow machine can stall a site's clients. We think that its servers answer within the clients' timeout, so sessions stay there until none is free.
- With 20M entries, p99 is about twenty times the median for reads, although cores are idle. We have no profile of that.
- WAN links carry more than 1.2 copies under load. We did not find out whether that is catch-up traffic or servers changing their source.
- Four of the five voters were in the oldest site when the two-site run began. Every loss of that site took a majority of them, and it still came back.

**Wrong guesses.** We allowed two minutes for reading 20M entries whole. It took four to over nine, because a cold read of a large group was silent for 10 to 25 s.
One stream copied the data along a chain of machines at 22 MB/s, and eight streams were twice as fast. `status --check` passed with 3 of 44 servers, since the
others had not joined yet: wait for the count.
