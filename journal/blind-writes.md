# Applying a change without reading its entry

**Status:** partly replaced by [Layers as the store's upper levels](layers-in-the-store.md).

## The problem

Every server applies every write, and a reverted one has to apply millions before it may serve. A prototype that read,
merged and rewrote each entry managed 57,000 changes a second on four threads with 5M entries in memory. At 40M the
entries are not in memory. The target is 200,000.

## What we built

An entry's record is a list of states. A change becomes a small state of its own, and RocksDB's string-append merge puts
it on the end. Merging states is commutative and idempotent, so a reader folds the list and gets the right answer in any
order. Index keys for new values are added and old ones are left, since a search checks every candidate against its entry anyway.
A janitor does the reading later, from a log that costs one key a batch.

Four things seemed to need a read, and each took an idea of its own:

| Seemed to need a read | What we do |
|---|---|
| A member edit, to check and to keep memberOf | The stamped link lives in the *member's* record, and the group has only index keys. memberOf comes with the entry, and a delete takes its memberships with it. |
| The uSNChanged and modifyTimestamp indexes, to remove the old key | The janitor's log stands in for them until the janitor writes the keys. A password reset is exactly one append. |
| A delete, to find the entry's keys | It appends a flag. |
| A name conflict | This one does read, but a Bloom filter answers for a name that is new. |

## Numbers

`StoreBenchmark` in the module's tests, on 2027-01-05: 60% password resets, 20% member edits, 20% adds and deletes, uniform
keys, four threads' worth of JVM. The 32-core machine carried a load of 25 to 100 from other work throughout, so wall times are
poor and CPU times are inflated by up to about 1.7×. Only the side-by-side rows compare well.

**Against read-modify-write.** We did not write a second apply path, because the janitor is one: it reads, merges, rewrites and
fixes the keys, in sorted order. On one thread it did 50,000 changes a second at 1M entries and 18,000 at 40M (one run each).

**Objects or flat bytes.** The first version (ca149cc) held a batch as lists of small objects and made a JNI call for each key.
The profile showed 15% in the collector, and the writer thread waiting on memory as it followed pointers. Now a batch is one
array in RocksDB's own log format, made from 512 changes at a time and sorted as primitive words (1183441). Two million changes
at 1M entries, alternately; the second column also has the two changes below:

| | ca149cc | Now |
|---|---|---|
| Changes a second | 125,000; 162,000; 160,000 | 216,000; 246,000; 230,000 |
| CPU seconds, with start-up and making the changes | 37.4; 33.4; 32.5 | 27.0; 23.6; 26.1 |

In the calmest minute that we had, 1183441 did 399,000 a second over four million changes.

**Compaction.** It took 17% of a catch-up's CPU at 1M. Raising the level-0 file triggers (79d69ad) was not enough: at 40M it
still took 32%, probably because RocksDB also compacts level 0 for its size. That version applied 43M changes to 40M entries in 214 s on four
shared cores. Compaction is now off until the server serves, or until 128 files have piled up. With that, runs of 6M changes at 40M gave 272,000, 270,000 and 263,000 a second.

**The cache.** Removing each key from the cache was a fifth of the writer's time, while the cache was all but empty. A large batch now empties
a small cache in one step.

**Larger batches: no gain.** Sorted batches of 200,000 instead of 25,000 cut the writer's CPU from 19.6 to 13.0 s for 6M changes, and raised the
collector's from 0.7 to 8.5 s. Rates were 294,000 and 246,000 against 272,000 and 270,000.

## What was left

The one writer thread was the limit, and 60% of its time was the memtable's skip list. We first judged sorted files not worth it, and 43M changes
in 120 s out of reach by replay. [They were built later](catch-up-as-files.md).

## The price

The work is put off, not saved. After a long catch-up at 40M the janitor needs on the order of an hour at half a core (estimated from its 18,000 a second), and the
files were 16.8 GB instead of 12 GB. Reads fold meanwhile. A record that has grown long is tidied out of turn as soon as a read meets it.
