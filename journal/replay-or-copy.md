# Replay or copy, when a server is far behind

**Status:** replaced by [Catching up by mounting a peer's layers](mounting-layers.md).

## Problem

A server reverted by four hours at 3,000 writes/s is 43M changes behind on 40M entries, and should serve in 120 s. That is
360,000 changes a second. The prototype's read-modify-write managed 57,000.

## Both are built

Replay is the ordinary pull. A copy is needed anyway, for empty disks and for snapshots older than the journal.

| | 1M entries | 40M entries, 43M changes behind |
|---|---|---|
| Replay | 2.05M changes in 9.8 s on an idle machine: 209,000 a second | 214 s in the store alone; later runs of 6M reached 270,000 a second, which would be 160 s |
| Copy | 330 MB in 2.5 to 5 s between 2-core machines | 103.6 and 103.2 s to a saved write, with 24 GB copied in 96 and 98 s |

Blind writes took replay most of the way, and then one thread inserting into RocksDB's memtable was the limit. The copy
runs at the disk's speed, and leaves the receiver with the source's files and no backlog of its own to fold. But in both
40M runs the sources fell 15 s behind their clients, on a machine at load 65 to 110, and copies had no byte budget.

## Both again

Replay now [writes table files](catch-up-as-files.md). A source's copies share 400 MB/s, and its checkpoint no longer holds up
writes (face478, 5d79d12). One run each at a1bbae7, with four reserved cores a server and the sources serving 3,000 writes and 10,000
reads a second from memory-backed files. This backlog was in the shift change's mix and not resets alone. A throwaway tool appended it to a journal, which took 3 minutes
and not 20.

| 40M entries, 43M changes behind | Copy | Replay |
|---|---|---|
| Revert to a saved write | 85.7 s | 126.5 s |
| Moved | 25.4 GB at 310 MB/s | 5 GB, at 358,000 changes a second |
| The limit | The receiver's one writing thread | The receiver's one applying thread |
| Sources' sign-in p99; in the worst 5 s | 16; 41 ms | 8; 47 ms |
| Failed sign-ins | 0 | 0 |
| Left for the receiver to do | What the source had left | About 330 s of compaction, and all the tidying |

The copy never reached its budget, so the budget is not what spared the sources. The reserved cores may be. The sources' files were in memory, so
this says nothing of a copy's effect on a source's disk or page cache.

## The rule

At the gate, copy when the backlog is over 5M changes *and* the copy is under 800 bytes for each change behind. The runs above break
even at 866. We rounded down because a network or disk slower than ours hurts the copy five times as much. The first rule said 1,000, a guess
made before either ran.

The floor is for clones. Thirty clones 1M changes behind on 1M entries would each be faster by copy alone, but together they
would read several times as many bytes from sources that are serving clients.

## Not built

- **Leaving the journal out of a copy**, which is a fifth to a quarter of it. A server that starts with none has trimmed without a majority, which is
  history 18. Starting from the point that the voters show would avoid that, but it still trims changes younger than the retention. Each
  server seeded that way could not replay to the next one reverted, so copies would breed copies. The target is met without it.
- **Direct reads on the source**, to spare its page cache. Linux already evicts pages that were read once before those in use, and we could not measure it here.

The first 40M trial went wrong once: its sources were kept in memory-backed files to save disk, and together with other
work they ran the machine out of memory for twelve minutes. Its timed runs came after that.

The copy is now four times as fast, and the rule has changed with it: see [seeding-speed](seeding-speed.md).
It has since been replaced by one that uses measured speeds: see [packed-journal](packed-journal.md#copy-or-replay).
