# Which collector a server runs

## The problem

Every write waits for each server of its site. G1 stops a server for about 8 ms at a time, and for 0.3 to 1.2% of all time. In a site of 23, some server is then stopped for up to a quarter of the time, by computation.
[An earlier race](cost-of-a-search.md#the-collector) had ruled out ZGC because it could not use the start-up cache. It can, if the cache is trained under it. So we ran the race again.

## The race

Each collector had its own start-up cache, and a heap of up to 3 GB. Three labs of three servers ran side by side, with 200,000 entries and three cores a server. They changed cores between runs.
The host took a tenth of the cores' time in the first two runs, so the third, in bold, is the one to trust. "Every second" is `-XX:ZCollectionIntervalMinor=1`, without which ZGC fills its whole heap.

| | G1 | ZGC | ZGC, every second |
|---|---|---|---|
| From a revert to a saved write, s | 1.7, 2.3, **1.7** | 3.3, 4.9, **2.4** | 3.1, 3.5, **2.7** |
| The same, 150,000 changes behind | 2.6, 3.2, **2.1** | 7.9, 6.2, **3.4** | 3.7, 4.2, **3.7** |
| Three servers' stops in about 13 s at 3,000 writes a second, ms | 813, 400, **189** | 51, 55, **46** | 132, 128, **77** |
| Write p99 meanwhile, ms | 1,286, 207, **18** | 860, 247, **20** | 252, 590, **17** |
| Peak writes, thousands a second | 9.7, 8.6, **16.0** | 11.0, 8.9, **17.3** | 10.6, 8.5, **16.0** |
| Searches, likewise | 44, 38, **117** | 41, 55, **98** | 45, 54, **108** |
| A server's memory after those, GB | 3.4, 2.9, **2.6** | 3.7, 3.5, **3.9** | 2.5, 2.3, **3.1** |

In another lab, four servers with different flags shared five cores and one load of 1,500 writes a second. It ran once.

| | Stopped in about 40 s, ms | Stops over 2 ms | Cores | Memory, GB |
|---|---|---|---|---|
| G1 | 493 | 30 | 0.89 | 1.3 |
| G1 with a pause goal of 3 ms | 500 | 47 | 0.97 | 0.9 |
| G1, promoting at the first collection | 442 | 24 | 0.96 | 1.2 |
| ZGC, every two seconds | 39 | 6 | 1.10 | 1.3 |

Generational Shenandoah ran once on those cores, and came last: 5,700 writes and 125,000 searches a second in 3.9 GB. G1 had 6,700 and 171,000 in 1.6 GB, and ZGC 8,900 and 139,000 in 3.3.

## The choice

**G1 stays.** ZGC stops a server 2.5 to 16 times less. But even in the quiet run it added 0.7 to 1.6 s to a rejoin, which is the project's main number, and it takes more processor time. On three servers it did not lower the write p99.
A site of 23 may weigh this differently. These runs did not have one, nor 40M entries.

We infer two causes for the slower rejoin. Java 25's start-up cache holds no objects for ZGC, and is 52 MB against 72. And ZGC's heap is shared memory, which gets no huge pages under Linux's default `shmem_enabled`.

Commit 8c8b2f7a runs servers under ZGC, and 434d057f takes that back. Beside the flags it changes the lab's fallback collector, the count of pauses, and the disk warmer's count of memory.

## Shorter pauses under G1

Nearly all of a pause is copying: 11 MB in one of 9.8 ms. What survives is what a server keeps of each change for some seconds, such as the history's postings and the table of rival writes. No one part is most of it.

`-XX:MaxTenuringThreshold=0` copies each survivor once and not twice. Flat out, it took the collector from 0.05 cores to 0.03. We expected half the pause too, and did not get it.
At 2,000 writes a second, in three runs with the servers' places changed, it stopped a server for 181, 234 and 260 ms a minute, against 287, 248 and 211. Rejoins took 2.4, 2.4 and 2.5 s against 2.5, 2.8 and 2.0. It was left out.
