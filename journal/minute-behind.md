# A minute behind, on a cold machine

**Status:** partly replaced by [Layers as the store's upper levels](layers-in-the-store.md).

## The problem

The commonest revert is a short one, and the target for it is 1.2 s from the start of the process to a saved add. With [packed blocks](packed-journal.md) and
[rounds](bulk-rounds.md) it took 3.7 s, no less than with 0.3.0.

**Method.** Three 4-core virtual machines in one site and two in another, 40 ms away, with 10M entries. The first three were capped at 1 Gbit/s and 250 MiB/s, and two of them carried
3,000 writes and 10,000 reads a second. The third was frozen for a snapshot, and 60 s later killed, reverted and started with an empty page cache. A raw client on it did StartTLS,
a bind and an add. The hosts were shared: **the same start took 6 to 13 s of CPU from one minute to the next.** So most changes below are shown by a thread's time in a
profile, and not by the total.

## Where the time went

| Until, s | | What it waited for |
|---|---|---|
| 0.3 | The JVM has linked its start-up cache | 80 MB from the disk |
| 0.6 to 0.8 | The replica exists | The jar's index, TLS, and then 1,000 table files that were opened first |
| 0.9 | The pull begins | A dial, and two syncs of the identity |
| 1.4 to 2.8 | The backlog is journaled | Up to 100,000 plain changes, each decoded and encoded in cold code |
| 2.6 to 4.1 | The port opens | The round, then serial reads from a cold disk |
| 3.0 to 5.3 | The add is saved | StartTLS alone took up to 1 s |

From 0.5 s on, the four cores are full. One start used 10.7 s of CPU: 2.6 for the round, 3.4 for the compilers, and 2.5 for following the site's live writes. So overlapping
gains little, and only less work helps.

## What we changed

| Change | Before | After |
|---|---|---|
| The source packs its open segment for a gate | Pull of 0.5 to 1.7 s | 0.4 to 0.6 s, with the gate's answers |
| The disk's unapplied tail and the whole pull share one round | Two rounds, and up to 10,000 changes by the live path | One |
| Tables open in the background (`open_files_async`) | The replica waited 0.35 s for the store | 0.1 s |
| Rows of deleted entries are read side by side, and not for entries that the round adds | Up to 0.75 s on the writer | 0.1 s |
| The cache's table is touched in spare time | 0.2 s of page faults on the writer, as the port opened | None in the profile |
| StartTLS does not wait for the read lease | 0.05 to 1.05 s | 0.01 to 0.06 s |
| A round starts with two workers | See below | |
| The start-up cache is trained on packed blocks and two sites | Their classes were loaded from the jar | Not timed alone |
| The replica takes a turn every 4 ms while a round runs, and the first bind's memory is touched early | | Not timed alone, and within the noise |

With the tables opened in the background, a missing or shortened one would no longer fail the open, so the server checks their lengths. A garbled footer raises no counter of RocksDB's:
our test for it waited for ever. The disk watcher now makes an empty write each time, which learns of it.

## Cold code and cores

Nearly all of a short round runs in the first compiler's code, which counts every call. Cores that run the same small methods pass those counters around.
One machine, 4 pinned cores, idle sources, 200,000 changes, medians of three:

| | The round's CPU, s | Gate, s |
|---|---|---|
| 6 workers | 3.0 | 1.20 |
| 3 | 2.2 | 1.08 |
| 2 | 1.6 | 1.11 |
| 1 | 1.0 | 1.22 |
| 6, first compiler only, without counters | 1.2 | 0.69 |

So a store begins with two workers and adds one for each 100,000 changes. This had been [found before](cold-replay.md), and was lost when the cold-start mode was removed.

The last row is the way to the target, and we cannot have it. Code without counters is never optimised, and the JVM cannot change its mind later. It would cost a long catch-up and all serving.

## Tried, and not kept

| Variant | Without | With |
|---|---|---|
| The launcher reads the cache and the libraries ahead (until the run is named, medians of six) | 0.94 s | 1.05 s |
| The same with the kernel's read-ahead at 128 kB and not 8 MB (four) | 0.82 s | 0.80 s |
| No relocation of the cache (six) | 0.94 s | 0.88 s, within the noise |
| Six compiler threads (six) | 0.94 s | 0.84 s; but a saturated server would let four optimisers out |
| `AOTCompileEagerly` (the round's CPU) | 2.7 s | 3.5 s |
| `SkipTier2IfPossible` | 2.7 s | 10 s |
| More inlining in the first compiler | 2.7 s | 2.9 s |

A warm page cache would gain 0.25 s, so reading ahead could never have gained much. The jar's index still holds up every thread for 60 to 100 ms.

Our first trials were misleading in two ways. A snapshot taken within 10 s of a catch-up lacks that round's last flush, and repeats it. And after eight runs in a day a server
[claims IDs only on demand](id-reserve.md), which adds two round trips to the first add.

## Where it stands

**The target is missed, and no gain in the total is shown.** From the start of the process to a saved add, in phases that alternated between the versions:

| | Changes behind | This version, s | 0.3.0, s |
|---|---|---|---|
| Before the change of workers | About 200,000 | 2.7, 2.8, 3.1, 4.1, 4.5, 4.8 | 2.7, 2.7, 3.5, 4.0, 4.0, 4.8 |
| After it, on another host | 123,000 to 167,000, but 207,000 for 0.3.0 | 2.9, 3.4, 3.5, 3.9 | 3.5, 3.8, 4.4 |
| The same with six workers from the start | 129,000 and 162,000 | 2.5, 3.5 | |
| Ten minutes, half of it generated | 1.8M to 1.9M | 8.4, 13.0, 14.4 | 33, 34 |

Fewer workers gained nothing that these runs can see. The last row's comparison is unfair: the host took 20 to 28 s of CPU from 0.3.0's machine, and 1 to 5 s from this version's.

A bind and an add now follow the open port by 0.2 to 0.4 s. What is left is CPU in cold code, so the next step is a JVM whose start-up cache holds compiled code.

## The demo's clones

In the demo, seven servers and the load share eight cores, and four clones start together. The median clone saved a write after 2.0 to 2.1 s with 0.3.0, and 3.4 s with this version.
The new `bench` with old servers gave 1.7 and 2.4 s, so the servers are the cause. Each clone had been changing its witnesses whenever another one opened, which we stopped.

**The gap remains:** 3.6, 4.2, 4.1 and 4.7 s against 3.5, 3.3, 2.8 and 2.9, alternately on a busier host. In two profiled pairs the clones reached their first log line together. The new ones
then lost 0.3 s at the gate and 0.3 s between opening and the saved add, with no idle core. Their CPU by thread was much the same. The likely cause is that a clone now links to every server
of its site, and its first bind and write wait for the other cold clones' leases: the logs show them left out as late. We did not prove it by switching leases off.
