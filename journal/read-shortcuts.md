# Which read shortcuts pay

**Problem.** Three rounds of tuning left small caches and special cases on the read path, most of them never timed alone. Each is code
that can give a wrong answer, so each had to show a gain of its own or go.

**Method.** One thread's CPU time, best of 15 rounds, on a store of 10M entries, in two to six processes for each variant. The machine
was busy, so the ranges are wide. For scale, a warm pipelined search costs the server about 5 µs.

| Shortcut | With | Without | Verdict |
|---|---|---|---|
| A lone equality filter skips the SDK's decoder | 32 to 57 ns | 64 to 107 ns | Deleted as 1% of the cheapest search, and then put back: see below. |
| A search base is parsed once | 43 to 58 ns | 91 to 145 ns | The same. It now shares `RepeatedField` with the list of attributes. |
| `Catalog.spellings`, for one pass over an entry's 21 attributes | 226; 267 ns | 671; 667 ns | Kept. A search makes two passes, so it saves up to a sixth. |
| `Extents`, for 200 matches of a surname below one unit | 1.7; 2.0 ms | 4.2; 5.5 ms | Kept. A filter on the class alone gained nothing (0.72 against 0.70 ms). |
| `RecentlyFound`: disk reads in the first 5 s of a [cold start](cold-reads.md), with about 1,250 sign-ins | 3,804 | 4,730 | Kept. It saves a bind the read of its name. One run each. |
| `Pinning` of the network threads | | | Deleted. It won once on a busy machine and [never on an idle one](lookup-tail.md). |
| Listing the threads every 25 ms to set their priority | 0.3 to 0.6 s of CPU in a run of 15 to 30 s | | Now only until the server first serves, and then twice a second. The [idle policy](spare-time.md) stays. |

Pipelined searches later proved to have [lost 15%](cold-reads.md), in pieces of 1 to 3% of which none looked worth keeping alone. So the first two came back, with the gains above as their own.

Priorities concern the whole process, so `ThreadPriorities` and `LinuxScheduler` are in `server`. Threads are still found by name under
/proc, because the JVM and RocksDB start the ones that matter and offer no hook.

## Quick infix searches

A search for `*text*` could run on a network thread only below 2M entries, because one fetch of a piece's list held 32 ranges of
65,536 IDs. A fetch is now bounded by its bytes, and the planner asks whether the rarest piece's list is short enough. At 10M entries
all of 50 searches for most of a mail address qualified. Each takes 84 µs either way: the gain is the trip to the search pool, and
not queueing there behind scans.

## Caches that emptied themselves when full

`PieceSizes`, `Extents` and `MemberHints` now use Caffeine. Each is made on first use, to keep the library out of a start, and none
loads under Caffeine's locks, where a network thread could wait for another thread's disk read.

`Tree`'s two maps of parents still empty together, at 20,000. We timed both kinds of map alone (CPU time, keys by Zipf's law, three processes each):

| | `ConcurrentHashMap` | Caffeine |
|---|---|---|
| A hit, among 2,000 parents | 5 to 6 ns | 3 to 4 ns |
| First use in a process, with a start-up cache | not timed | 10 to 16 ms |
| The same without one | 0.1 to 0.3 ms | 49 to 72 ms |
| Misses, among 100,000 parents | 27% | 16% |

We expected hits to decide it, and they do not. The first use does: every start reads the tree before it serves, so this cache alone cannot be made later. Caffeine wins only
above 20,000 parents, and a miss is then one walk over records that are themselves cached. It would also have to evict from both maps at one instant, because the applier asks one of them
whether a renamed entry is remembered, and the other would keep the old name. So the maps stay.

## BER

The store and the front end each had their own code for lengths, four copies in all. They now share `BerHeader`. What remains
differs in its job: `Ber` walks records that we wrote, without checks or objects, and `BerReader` trusts nothing. The load generator
keeps its own small codec, because it checks the server from outside and a shared fault would cancel out.

## Two of them came back

Pipelined searches then proved 15% slower than 0.3.0's, and the two shortcuts that were deleted above as 1% each were part of it. Timed alone in a loop they are cheap.
In a whole search, with cold processor caches, they were not. Profiles of both releases, scaled by the parts that had not changed:

| Added since 0.3.0 | Share of a search | Now |
|---|---|---|
| Two readings of the clock, and a look at the disk counters each millisecond | 4% | Once a turn of the network thread, and the look every 4 ms |
| Parsing the search base | 2.5% | Remembered by its bytes, in the same way as the attribute list (`RepeatedField`) |
| The SDK's decoder for a lone equality filter | 2% | Read directly |
| A call for the length of each attribute | 1.5% | Inlined |
| Counting popular entries; the clock for the caller's rights | 1% each | Kept |
| Renewing read leases, on other threads | 2% | Kept |

That left 4% by the profile, 4% by the median of eight noisy pairs, and 11% by three short pairs on a quiet machine. `UsualPositions` then shortened the walk by which
an index's candidate is checked, which was 5% of a search in both releases. After it, pipelined searches were 2% behind 0.3.0's on one machine and 6% on another, over twelve pairs each.
