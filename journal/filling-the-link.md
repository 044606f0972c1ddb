# Filling the link, whatever its delay

## The problem

In a site of 23 machines, a backlog crossed 1 Gbit/s over 40 ms at 52 to 62 MB/s. Four of 30 clones began to fetch only after 18 s, and sources sent a third more than the rig's had.
The rig showed none of this: its link had no delay, and its two sources were at rest.

The rig's link now takes `--round-trip-ms`. The figures for transfers below are of `Download` and `Upload` alone, in two cold processes on that link, with Linux's default of 4 MB for a socket's send buffer.
Every file was compared afterwards. All ran under BBR, since our machine does not let a network namespace choose CUBIC.

## Lanes

One connection carried 66 MB/s, as on the real machines. A send buffer of 4 MB holds about 2.6 MB in flight, and the line holds 5.

| Option | Verdict |
|---|---|
| Ask for larger socket buffers | Not built. Linux caps the request at `wmem_max`, which is 208 kB on most systems, and then stops tuning that socket. |
| Fetch several files at once, each on a link of its own | Not built. Each link has its own least window, so a slow line's queue grows. The largest layer is a quarter of the whole, and would still take one connection. |
| **Up to 16 more connections for one link, with one order and one window** | Chosen. Checks, relaying and going on after a failure see the same stream of pieces as before. |

The receiver dials the lanes after its request, and only if the source speaks format 6. Until one is open, the first connection carries the pieces, so a lane that cannot be dialled costs only speed.

A lane's piece gets its credit when it arrives, and not when it is taken. Otherwise a new lane's slow start would delay the credit of every later piece, and the window would take that for a queue.
Once 32 MB wait, credit again follows the disk.

| Line | Bytes | Before, s | With lanes, s | MB/s once started | A ping's p50 and p95 meanwhile, ms |
|---|---|---|---|---|---|
| 1 Gbit/s, 40 ms, the rig's delay | 1,000 MB | 15.6, 15.6, 15.9 | 9.8, 9.6, 10.6 | 66, then about 110 | 41 and 41, then 43 and 58 to 81 |
| The same, with the delay written in C | 1,000 MB | | 9.7, 9.5 | 119 | 43, and 44 to 47 |
| 1 Gbit/s, 200 ms, in C | 1,000 MB | 77 (computed) | 14.8 | 54 to 141, 106 on average | 202 and 206 |
| 20 Mbit/s, 40 ms | 20 MB | 8.2 | 8.3 | | 43 and 44, then 43 and 46 |

**A wrong guess.** We blamed the uneven rate of the first row on the window, and tried a lane for each 1 MB of it in place of each 256 kB. That gained nothing: 10.0 s at 40 ms, and 16.1 at 200.
The cause was the rig's delay, which is Python and used most of a core. Through it that variant once took 61 s at 200 ms, on a crowded host. So the rig understates lanes at 1 Gbit/s.

**The start is what is left.** The window grows by a quarter each round trip, which costs 1.2 s at 40 ms and 5 s at 200. Doubling would learn of a queue two round trips late, and so put up to three round trips of delay before the site's writes. We did not build it.

## The window within a site

Real reverts fetched at 99 to 106 MB/s. With 4 MB of credit, a thread that waits 30 ms for a core idles the link, so it is now 32 MB.

| Disturbance | 4 MB, MB/s | 32 MB |
|---|---|---|
| Six busy loops on the four cores | 75, 79, 79 | 84, 91, 82 |
| The receiver stops for 100 ms in every 500 | 99, 100, 100 | 100, 100, 100 |

So it helps where the threads that read and write files wait. When the socket's own thread waits, only the kernel's buffer covers that, and on a short line Linux keeps it small. Lanes within a site might help there, and were not tried.

## Clones that waited

A clone that finds a source taken leaves it alone for 200 ms and asks the next. It joined a chain only when no source was due. With 23 sources and answers that take 10 ms or more, one always was.
The simulator showed it as soon as answers were slow. A source that was found taken now comes after the free ones and after any chain.

| Sources, and an answer's delay | Clones of 30 that waited for a whole fetch of 10 s | The last offer came after, s | Now |
|---|---|---|---|
| 23, none | 0 | 0.005 | 0.005 |
| 23, 20 ms | 7 | 10.2 | 0.5 |
| 23, 100 ms | 9 | 20.5 | 2.5 |
| 3, 100 ms | 27 | 101.7 | 2.2 |

Joining a chain at the first refusal would spare the sources, but a chain is as slow as its slowest clone. So every source is still used once.

The same hunt found a second wait. While every source fed a clone, a server that had only been restarted waited for one of them to finish, since a long chain is of no use to it.
A source now supplies a mate at its gate beside a borrower that lacks over eight times as much.

## Bytes

Layers grew by 29% once the generator wrote what servers write. xz takes only 1% off a layer, so compressing on the wire would gain nothing.

One cause was a stamp. Every password reset restates the lock under a version of its own, and the layer spelled out that stamp's origin, USN, time and version again. From format 6 it stores the version alone.
The rows of a merged layer of 500,000 changes fell from 11.96 to 11.22 MB, which is 4.5% of the file. At full size the stamp has about 67 bits, so 21.5M resets should lose 180 MB, or 1.5 s (computed).

The rest of that file was 1.9 MB in one section of the store's own keys, 1.3 MB of substring lists, and 1.4 MB of other keys.

## What supplying costs a source

Sending at 1 Gbit/s took about a quarter of a core, mostly in the kernel, by one profile of the transfer alone. We changed nothing there.

Two reverts ran on a quiet machine, with 2M entries, 7M changes behind, and two sources of four cores that were still folding under 3,000 writes a second.

| | Write p99 before, ms | While supplying, and in its worst second | MB | The link's floor, s | To a saved add, s |
|---|---|---|---|---|---|
| A minute after the sources' start | 12,386 | 11,862 and 12,190 | 354 | 3.0 | 5.2 |
| Two minutes later | 29 | 46 and 61 | 268 | 2.3 | 4.2 |

In the first run the sources' own upkeep and cold code had saturated them before the revert. That may be what earlier runs on the rig took for the cost of supplying. The second run's worst second was the first, before any byte had crossed.
The slowest writes, of 146 ms, came after the fetch, when the cold server held a lease. One short run does not settle this, and the rig's sources do not share the capped link with their own writes, as a real source does.

## The phases of the second run

| Phase | Seconds |
|---|---|
| From the process's start to the replica's | 0.9 |
| Links, and the source's offer | 0.12 |
| The copy and its checks, where the link needs 2.25 | 2.34 |
| From the mount to serving: 7,600 later changes in cold code, and the witnesses | 0.39 |
| StartTLS, a bind and an add, in cold code | 0.39 |

So a rejoin takes the bytes' time and 1.9 s. To save a write in 15 s, a source may offer at most 1,560 MB. Sources that had just mounted four hours offered 2,320. **Merging and stripping stand in the way, and not the link.**
