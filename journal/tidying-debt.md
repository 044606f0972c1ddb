# Keeping up with the tidying debt

**Status:** replaced by [Layers as the store's upper levels](layers-in-the-store.md).

## The problem

[Blind writes](blind-writes.md) put work off, and our write rates never paid for it. A quarter of an hour after 21M writes on 20M entries, 17M were
still untidied. The target is 30,000 changes a second for an hour, with the debt bounded.

Our first answer made the janitor hurry: no rests while it is behind, one iterator with read-ahead for entries that lie close, and a second thread to read.
It then paid about 21,000 a second, and we blamed its reading thread. A longer run with a profile of every thread showed four other limits.

## Method

`StoreBenchmark serve paced:SECONDS:30000:uniform`: the store alone, 20M entries, 2 GB of heap and 1 GB of cache, on 4-core virtual machines with 8 GB and a disk
capped at 250 MiB/s. Variants ran side by side on different machines, once each, and those machines differ by about a fifth. Applying alone takes 0.7 of a core there.

| Step | Cores while a round runs | Pays, changes a second |
|---|---|---|
| Before | 3.2 | 21,000 |
| No keys for times, and slices that grow | 3.1 | 32,000 |
| Compaction gathers more | 2.6 | 32,000 |
| Short records stay unmerged (this row has 40M entries) | 1.9 | 45,000 |

Between rounds the last row takes 0.9. It is a first round, in which nearly every record is spared; later ones cost more. [Scale](figures-of-replay.md#sustained-writes) has the hour.

## Keys that nobody can use

Four of a tidied entry's five writes moved its keys for `uSNChanged` and `modifyTimestamp`. But a search that would get more than two million candidates
from an index scans instead. So once that many different entries have changed after some point, no poll from before it will use the keys.

A round now ends at such a point, the *horizon*, and writes no keys for times. One range delete removes the old ones, and a poll from before the horizon scans, as it did.
The newest two million stay in the change log, and get keys when writes pause.

| Other option | Verdict |
|---|---|
| Sort the keys into files ("Sort a large round of tidying's time keys into files") | Built before, and now removed. It halved the writer's time, but compaction still paid for every key. |
| Keep the whole change log as the index | Not built. It grows by 4 bytes a change for ever, so it needs a compaction of its own. |

A change dated in the future would put the horizon there, and every poll by time would scan. Such a round writes keys as before. This cost us two trials: the benchmark
dated its changes ahead, so the horizon never moved, and we measured no gain. A server of 0.3.0 that is seeded from such a store knows no horizon. It scans too, unless
many of the later entries have been deleted, in which case a poll from before the horizon could miss entries.

## The janitor waited its turn

With timers in the round, 87% of its time went on handing slices to the writer. Only one slice is out at a time, and it waits for a batch of changes, which at this rate takes a
millisecond or more. So a fixed slice fixes the janitor's rate. A slice is now four writes for each change that was applied during the last one, from 128 to 1,024.

Two smaller things came out of the same timers. A tenth of the time went on tidying one append in 256 out of turn, which is pure waste with even keys; now an entry must be drawn twice.
And writes stalled for 0.1 to 0.5 s as each round began. The likely cause was its list of IDs, one array of tens of megabytes. It is a bit set now, and the stalls are gone.

## Compaction

It was the largest cost, at 1.0 to 1.5 cores. Every four flushes rewrote the whole first level, and every round rewrote the whole last one at 9 µs an entry.

| First 570 s | Compaction of entries and indexes, CPU s | Debt at its peak |
|---|---|---|
| 4 files, 256 MB, levels grow tenfold | 536 | 9M |
| **16 files, 512 MB, threefold** | 311 | 9M |
| 16 files, 512 MB, tenfold, and rounds three times as large | 291 | 17M |
| The same, threefold | 195 | 17M |

The last two had finished no round yet, so they flatter. More files slow a cold read, so the chosen shape applies only above 8,000 changes a second.

We did not let compaction do the merging. The Java binding has no callback for it. The C one would run Java on threads of the idle policy, and every collection would wait for them.

## Tidying less

A password reset adds about 100 bytes to an entry of 700, and leaves no stale key. Merging it writes all 700 again, through every level. In a flood the janitor now leaves a record
alone while it has at most two such additions, and only removes the keys of memberships that have ended. The debt stays bounded for each entry. But nothing comes back for those records: they keep
their old values, and cost a cold read or a scan a few microseconds, until the entry changes again. After a catch-up, and at ordinary rates, everything is still merged.

## What is left

- Deleted entries are the dearest part, at about nine writes each. They come last in a round, and raise the p99 of applying from about 4 to 20 ms.
- Over LDAP the store is no longer the main cost. Four such machines saved 22,000 writes a second flat out, at 137 µs of each server's time a change before any tidying. The front end and
  its cold reads took 50 µs, the store 23, replication 24, the machines' tunnels 12 and the collector 7. We computed that 15,000 a second would leave room
  for tidying. It did not: once rounds began, the servers saved 14,471 a second and writes queued for 15 s. The cores were full, and reads from the disk had grown tenfold as the files outgrew the page cache.
  At 11,000 a second, on the same worn store, writes still queued for 15 s at times, and a server fell seconds behind its site. We did not find out why, and that is the next thing to do.
- Our first pipelined load fell from 17,000 to 10,000 a second within a minute. We blamed stale membership keys, and wrote a fix. But the load's sessions moved only when idle, so
  they had probably all gathered on one server. Keeping them in place cured it.
