# Seeding at the disk's speed

**Status:** partly replaced by [One transfer for layers and seeds](one-transfer.md).

## The problem

A server that is reverted by four hours copies a peer's files, so the copy's speed is the main number at full size. It ran at 310 MB/s, and the revert took 85.7 s.

We had blamed "one writing thread". `dd` on the same guest showed that the thread was not waiting for the disk:

| `dd`, synced | MB/s |
|---|---|
| Through the page cache, 5 GB | 560, nearly all of it system time for new pages |
| Direct, 1 MB at a time | 930 |
| Direct, 8 MB at a time | 1,200 to 1,600 |
| Direct, four at once | 1,450 |

## What we built

- **Direct writes** of 4 MB, up to 16 at once, each file synced by whoever writes its last block. A copy under 1 GB still goes through the page cache, where the server wants it
  a moment later. A larger one would only have pushed itself out on a machine of 8 GB. The price is that the first reads of a large copy go to the disk.
- **The journal is checked as it passes.** Reading 5 GB back, first after the copy and then beside it, cost 14 s of CPU and held the first third of the copy to half speed.
- **No byte budget.** The source's 400 MB/s would have been the next limit. It stood in for "leave the clients their cores", so all of a source's copies now share one nice thread,
  which no link's confirmations wait behind. On the [idle policy](spare-time.md) it shared a core with compaction, waited 19 s and ran 12, and the copy took 32 s against 21, with no better p99 for clients. A network or a disk that a copy fills is no longer protected; below 400 MB/s it never was.

The bytes on the wire did not change, so releases seed each other.

## The revert

40M entries, 43M to 44M changes behind, 22 GB to copy, four reserved cores a server, 3,000 writes and 10,000 reads a second, at 5c050a00.

| | Load on the machine | Revert to a saved write, s | Sign-in p99 in the worst 5 s, ms |
|---|---|---|---|
| Sources warm | 20 to 24 | 22.7, 21.0; 20.6 with clients on all three | 7.5, 6.5; 23 |
| Sources just restarted | 41 to 59 | about 42 by the log, 44.5; 46.4 with clients on all three | 92, 91; 279 |

In the slow runs the source used about 3.6 of its 4 cores, and the sending thread waited longer than it ran. One nice thread gets only what clients leave of one core. We did not separate the cold caches from the busy host, whose
disk also gave `dd` half its usual speed. Nor did we try the thread at normal priority. A server that has just taken a large copy reads from the disk on its network threads, and its lookups' p99 was 20 to 30 ms for as long as we watched (15 s).

## Tried and dropped

6.2 GB between two new processes on four reserved cores each, one run each. `dd` gave 1,200 MB/s in the same minute.

| | MB/s | CPU of the receiving and sending threads, s |
|---|---|---|
| As built | 1,124 | 5.2; 4.9 |
| Socket reads of 256 kB | 1,153 | 4.9; 4.8 |
| The same, with frames not joined before they are copied | 1,221 | 4.2; 4.3 |
| Frames of 64 kB | 957 | 5.4; 5.9 |
| Four times as much in flight, and blocks of 8 MB | 915 | 4.9; 4.6 |

One TLS stream and this disk both end near 1.3 GB/s, which is also what 10 Gbit/s carries. A second stream would need a new conversation on the wire and a second core of the source's, for at
most a fifth here. It is the next step on a faster disk.

## Moving less

- **Better compression** took 2.2 GB off ([disk-at-forty](disk-at-forty.md)).
- **The journal** is a quarter of the copy. Fetching it after serving would mean serving with a journal trimmed inside its retention, which the design forbids, for 4 s.
- **Keeping table files that both servers hold** would have spared 5 GB of indexes in our trial, but only because its servers came from one import four hours earlier. Each server compacts by itself, and after
  some weeks they share nothing.

## Replay or copy, again

The [break-even](replay-or-copy.md) moved from 866 bytes a change to about 3,000, and on a gigabit link it is 300. No constant suits both. The rule now assumes the fast case, and after 3 s the receiver gives up
any copy whose rest would take longer than the replay. With its sources paused for 96% of the time, a server at 40M entries gave up at 41 MB/s after 5 s, and began to replay.

## Later: advice in place of direct writes

Java has direct writes only behind an internal class, which we reached by reflection, and some file systems refuse them, which needed a fallback. Each block
is now written plainly, synced, and dropped from the cache with `posix_fadvise`, so the next block gets used pages. The writer alone, 2 GB, alternating on a busy machine:

| | MB/s | CPU, s |
|---|---|---|
| Direct | 1,311; 1,258; 859 | 1.1; 1.0; 1.2 |
| Synced and dropped | 1,251; 584; 912 | 2.4; 3.2; 2.6 |

That is 0.7 s more CPU for each GB, spread over the writing threads, for one path that works on every file system.

A copy still comes from one source. Servers compact by themselves, so they have no files in common to share out. A [sweep](sweeping.md) from nothing could
use several, but it rebuilds every index, which costs more than a link of 1 Gbit/s does (computed from that entry's trial).

An empty disk on separate 4-core machines, 3.6M entries (1,248 MB), from one idle source with warm files. The time is the log's, from the dial to the checked copy.

| | s | MB/s |
|---|---|---|
| 1 Gbit/s and 250 MiB/s | 10.8, 10.9 | 115, or 92% of the link |
| No caps | 8.3, 7.1 | 151, 176 |
| No caps, a 0.3.0 receiver | 7.1, 9.0 | 175, 138 |

So one source fills a gigabit link, and the new writer made no difference that showed. We did not measure what the uncapped link and disk can carry, nor a source under load.
