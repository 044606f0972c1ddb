# Layers as the store's upper levels

**Status:** partly replaced by [A rejoin at the link's speed](rejoin-at-the-links-speed.md).

## The problem

A server that was 43M changes behind took 66 to 83 s to save a write, where the link allows 12. Replay had a flat profile, and writing its tables alone took 25 s.
So a server has to keep its recent changes in files that another can read as they are. This entry is about the store's side of that.

## Where live writes go

| Option | Verdict |
|---|---|
| Keep writing to RocksDB, and build layers from the journal only to send them | Not built. Every change would be encoded twice, and the code that reads layers would run only after a catch-up, which is when it must not fail. |
| Keep all layers in the read path for days | Not built. A range of an index needs a seek of 8 µs in each layer, and a quiet server would pay that for nothing. |
| **A memory table and layers, which leave the read path once folded, and are then kept only for other servers** | Chosen. Every test reads layers, and a server at rest reads none. |

The memory table is a skip list in 64 KB arrays, so that the collector has no objects to trace. Each value has its batch's number, which makes a batch show at one instant.

## What a layer may hold

A layer follows from its changes alone. Four things in the old write path did not, and each needed a place.

| What | Where it went |
|---|---|
| A name's list of claimants was read and written again | Claims are only added. Readers always checked them. The cache keeps the live ones, for a name that is reused all day. |
| An undelete copied the tombstone's keys and members into its batch | They go to the base, ahead of the change. Shipping them would also ship the note that a purged entry was erased, which once [erased a live entry everywhere](bugs/sweep-erases-an-undeleted-entry-on-every-server.md). |
| USNs and arrival times | A second file, which is never sent. One USN for a whole layer would change `uSNChanged` at each seal. |
| Index numbers | Sections go by attribute and rule. An index that a layer lacks is not read until it is built again. |

## "Overlap is harmless" was wrong twice

Merging is idempotent, but the store forgets things.

- **A purged entry came back** if a mounted layer had its add and a skipped one had its delete. A mount now joins the layers' adds with the purged IDs, and applies those deletes again.
- **A value had no index key** if the source had merged it with a delete, and the receiver held the undelete. Keeping the keys of deleted entries would mend that, but most devices in a shift are added and deleted. Instead the base lists every entry that was ever undeleted, and a mount restores those that it deletes.

Both were found by reasoning before the code was written. `MountTest` has each.

## Conflicts at a mount

The plan was to take the source's list of conflicts. That holds only if the receiver has nothing that the source lacks, so a heal would need a second way.
Every mount instead looks up the layers' names in the receiver's filters, beside the writer. Batches that overtake it are checked as it commits.

## Tiers

Fixed tiers of a minute, ten minutes and an hour go by time, while what a puller pays for is bytes. The rule is that a layer may be 24 MB and a third of all newer ones. That bounds what is fetched in vain at any rate of writes, and with photos too.

## Folding

A fold treats the base as the store at an earlier USN. So later changes never make it start again, as they did tidying, and it hides nothing from a read that waits for its site. Only a later undelete matters: its entry is appended as it is.
The fold makes keys from the rows, and copies none, so a device that came and went never reaches the base's indexes.

The old key of progress still speaks for the base alone. A release that knows no layers therefore finds a store that is behind its journal, and not one with a hole.

## Costs

- A mount knows no single changes. If it adds, renames or deletes anything, every group counts as changed for polls.
- A backlog that comes as changes is built with the live path's encoder. The sorter and the short cuts of the old bulk path are gone.
- Old values stay on disk in kept layers for up to 14 days.

## Measured

`StoreBenchmark` on 1M entries and four cores of a busy host, with the shift's mix and uniform keys. These are single runs unless two are given. Nothing here was run at 40M.

| What | Before | With layers |
|---|---|---|
| 30,000 changes a second for 170 s | | Held, on 0.9 to 1.7 cores, and 2.0 to 2.3 during a fold. The p99 of ten-second spans was 3 to 62 ms after the first, which had cold code (829 ms). The fold of 2.9M changes took under 40 s. |
| Preparing a mount of 2.9M changes in three layers, cold | | 0.6 s of CPU, and 0.03 s on the writer |
| An uncached lookup at rest, and just after that mount | | 23 and 33 µs of CPU. Nearly every user had a row in a layer. |
| 30,000 changes by the live path, cold | 1.2, 1.4 s | 1.0, 1.0 s |
| 60,000 by the bulk path, first compiler only | 1.0, 1.1 s | 1.0, 1.0 s, with 50% more CPU |
| 3M by the bulk path | 5.6 s, and 20 s of CPU | **20.6 s, and 49 s of CPU** |

The last row is the price of the simpler bulk path. A large backlog comes as changes only from a server of 0.5.0, or from a generated journal.

| Change | Gain by itself |
|---|---|
| A mount takes claims from its scan of the layers, and skips the names of deleted entries. It had sought each name again, at 8 µs for each layer that has it. | 3.6 s of CPU fell to 0.6 |
| Bulk rounds start at 1 MB and grow | 60,000 changes took 1.5 to 1.8 s as one round, and 1.0 s as several |
| Comparing the skip list's keys by words, and keeping its nodes apart from its values | None: 25.6 and 28.5 s of CPU for a million changes, against 29.0 and 27.1. The profile had blamed the comparison for 40% of the writer. Not kept. |
| No stripping while a read passes over 32 layers | In a bulk of 12M changes, stripping had been 89% of the large merges' samples. Without it 119 layers were left, and not 179, for 154 s of CPU against 207. The host was quieter in the second run. |
| A mount scans each layer's names on a core of its own, and finds rivals across layers by hashes | None that could be measured: 2.0 and 2.0 s against 1.7 and 2.0, for 12M changes in 72 layers, where the compilers fill the other cores. It is kept because one run at 40M took 32 s for 191 layers, with one thread merging 6M names. That this was the cause is a guess. |
| A substring search skips the layers until the next range in which they list anything | None: 0.35 to 0.48 s against 0.53 to 0.61, for a first search over 72 layers |
| It samples the lists' sizes in the base and one layer, and seeks only in layers with a row in the range | A search for new pieces fell from 0.15 and 0.18 s to 0.06 and 0.09 |
| A fold waits while over 32 layers can still be merged. It holds its layers until it ends, and at 40M sources still offered 183 three minutes after a long replay. | About 140 levels became 12 within 30 s of serving, and the fold then began |
