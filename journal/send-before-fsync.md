# Streaming to the witness during the local fsync

## Problem

A write needs two syncs, one here and one at a witness. In the design's order they happen one after the other, and the
target for a saved write is a p99 of 5 ms.

## Both ways, timed

Commit `8d7f335` streams only what is locally durable. Commit `9f5f119` streams a batch as soon as it is sealed. Three servers
of 4 cores on one idle machine and one disk, 100,000 entries, 3,000 resets a second, alternately:

    ratchet bench speed --lab DIR --entries 100000 --seed 52 --warm-up 12 --seconds 8 WRITE_LATENCY

| | p50, ms | p99, ms |
|---|---|---|
| Sync, then send | 2.35, 2.34, 2.11 | 11.2, 5.9, 6.0 |
| Send during the sync | 1.66, 1.68, 1.69 | 6.5, 5.4, 5.1 |

The median falls by 0.6 ms, outside the range of the repeats. The p99 is lower in each pair, but the ranges overlap, and it
still misses 5 ms. We kept the second.

## Why it is safe, and where it was not

A power cut can now leave a peer holding a change that its origin's disk lacks. That is harmless for a client write: it was
never acknowledged, the next run has a new name, and it fetches the change back. It must not look like a revert, so only
positions that a server has *reported durable* count as evidence against its disk.

It is not harmless for a witness list. If peers hold a list that the disk lost, the server goes on under the old list, and a
later gate asks the wrong witnesses. So a server streams nothing while a control record of its own is unsynced.

We took that to be the whole of it, and were wrong: a snapshot can also carry the unsynced list away, with no network involved.
See [lost-witness-list.md](lost-witness-list.md).
