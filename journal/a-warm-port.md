# A port that opens warm

## The problem
384 connections that brought 5,000 reads a second to a server as it opened had a sign-in p99 of about a second. The target is 200 ms.
[The cause is uncompiled code](warm-up.md#who-waits-for-a-core), which only running it cures. The warm-up began after 2 s, and only a load balancer waited for it.

## Two designs
In both, the warm-up begins as soon as a store of 100,000 entries is open, on idle cores. They differ where the catch-up ends first.
The server had four cores and a start-up cache, on a 32-core machine that ran two other trials beside it. The variants took turns.

| 1M entries, one warm-up connection at a time | The port opens after, s | Sign-in p99, ms |
|---|---|---|
| As it was | 1.2, 1.0, 1.1, 2.0 | 643, 963, 696, 897 |
| The port opens at once, and the warm-up begins early | 2.3, 0.9, 2.1, 1.7 | 758, 795, 647, 774 |
| The port waits | 5.3, 5.2, 5.3, 5.2 | 379, 350, 709, 297 |
| A warm server | | 254, 171, 167, 205 |

| 200,000 entries, three at a time while the port waits | | |
|---|---|---|
| As it was | 26.9, 1.6, 0.8, 1.3, 1.3 | 2,196, 799, 1,720, 1,491, 774 |
| **The port waits for 150 connections** | 5.1, 4.3, 5.0, 4.5, 5.2 | **602, 338, 436, 377, 287** |
| For 300, which the limit of 5 s cuts short | 5.4, 5.3, 5.2, 5.2, 5.3 | 594, 324, 309, 274, 827 |
| A warm server | | 132, 112, 94, 125, 164 |

The median sign-in took 135 to 1,630 ms as it was, and 2 to 18 with the wait. We did not trace the start of 26.9 s, nor one of 10 s in another variant without the wait.

**We chose the wait,** since a shut port sends a client to a warm mate at once. The design that lost is the same code without `WarmPort`.
**It costs 3 to 4 s from a revert to the first saved write** where there is little to fetch, and under 1 s where the catch-up takes 5. The site has one server less for that long.

## What never waits
- **A long rejoin.** The wait ends when the process is 5 s old. Behind a narrow link, a rejoin took 16.7 and 17.1 s as it was, and 16.8 and 17.2 s now. The warm-up had made all its 600 connections in each, so its earlier start gained nothing there.
- **A server that its site needs.** Two mates must say that they take more clients, and they are asked every 50 ms. That they serve would not do: after a power cut each would wait for the sake of the others. Servers of 0.7.0 cannot be asked, so nothing waits before format 6.
- **A small directory,** a new run of a warm process, and an operator's order to open for reads.

The wait is the last step of `Opening`, so the server already takes part in its site, and its status says why the port is shut.

## A quiet site does not wait
The wait made every quick revert take 4 to 5 s, where 0.7.0 took 1. A shut port helps only clients that can go elsewhere, and while the server was down those have gone to its mates.
So the mates now also say how many requests they answer. If none has 200 a second, the port opens at once. A client that knows only this server is better off too, since it had waited for the whole warm-up.

| 110,000 entries; 30 writes a second, and then 16 connections with 150 reads a second | A write is saved after, s | Sign-in p99, ms |
|---|---|---|
| The port waits | 3.3, 3.3, 3.1 | 49, 43, 5 |
| **It opens at once** | **0.7, 0.8, 1.8** | 131, 41, 216 |

The builds took turns on five cores, and a compiler shared them in the last pair. The limit of 200 is a guess from these runs. A storm that comes to this server alone while its mates are idle meets cold code, as it did in 0.7.0.
We did not build a port that opens for a few clients and turns the rest away. A script that has seen it open would then fail.

## Which warmers earn their keep
The seven classes are five mechanisms. Each was switched off in turn.

| | The trial | With it | Without it | |
|---|---|---|---|---|
| The warm-up | Sign-in p99 of 3,000 reads a second after a rejoin of 5 s on the rig, ms | 174, 120, 114 | 283, 295, 266 | Kept |
| `CacheWarmer` and `Warming` | Lookup p99 of 5,000 uniform reads a second, 2.5 s after a start, ms | 197, 242, 279 | 332, 391, 553 | Kept |
| `DiskWarmer` and `Prefetch` | Disk reads in the first seconds after a rejoin, with 2M entries and Zipf's law | 3,437, 1,942, 2,351 | 11,233, 11,168, 11,470 | Kept |
| `PopularEntries` | The same | 7,251, 5,038, 6,110 | 3,437, 1,942, 2,351 | **Deleted** |
| `HeadStart` | From a start to a bind, ms: medians of 6, 8 and 8 pairs, the second with a cold disk | 671, 858, 898 | 674, 890, 901 | Kept |

None shortens the rejoin itself. With and without the two that read the disk, it took 5.8 to 6.7 s.

The popular entries cost up to 4,000 more reads at the gate too. Our guess is that their single reads hold up the reading in order, which brings the same entries for less. That may differ at 40M entries, where memory holds only a part. It was not run.
The cache warmer gains nothing in the storm above, whose keys are uneven: without it the p99 was 283 to 647 ms. `HeadStart`'s gain is below this machine's noise of 100 ms. It stays because [a quiet machine](start-up.md) showed 40 ms at the first bind, and it is 50 lines.

## What stands in the way
**The target is missed:** the storm's p99 is three times a warm server's. A longer warm-up does not close that, so the rest is probably code that the scratch directory never runs, such as leases and reads through layers.
We had expected one connection to keep a core busy. It kept three quarters of one, and the first 100 took 3.4 s. Three at a time took 1.9 s, in the later trial.
