# A long catch-up as table files

**Status:** replaced by [Layers as the store's upper levels](layers-in-the-store.md).

## The problem

Replay ran at 209,000 changes a second, because one thread inserted every key into RocksDB's skip list. In the shift change's
mix, warm, a change cost the store 12.3 µs: 5.1 to prepare, 4.6 on the writing thread (3.4 of it the skip list), 2.0 to flush the
same keys out again, and the rest in the collector. [Blind writes](blind-writes.md) had set files aside because they would make
"applied" and "readable" two moments.

## What we built (b789517)

They stay one moment. Sorted slices gather on the heap and count as part of the database: a read of one entry searches them,
and a scan of entries or indexes first waits for their files. Only an operator reads at the gate, so that wait is rare. At 128 MB
the slices are merged into one file for entries and one for indexes, on two threads, while the next ones gather. Names stay in the
write buffer, since the next slice must read them.

The Java binding cannot ingest into two families atomically. So the stored USN is raised only after both files are in, and a
crash leaves some later changes partly written. Applying them again completes them, because every merge is idempotent. Two guards
keep that from hiding a fault. The store notes how far it may have reached, and a journal that ends before that point counts as a torn
copy. And no seed or backup is made until the repeat has passed it.

It starts after 64 MB of large batches, and ends at the first small one. A minute's backlog never gets there, and would not gain.

## The wrong turn, twice

At 1M entries the writing thread fell from 4.6 to 1.5 µs a change. At 40M it began at 1.9 and *ended at 11*, slower than before.
Each add asks whether its name is taken and each delete whether it had children, and both ask the Bloom filter of every
flushed file of names: a cache miss each, in about 80 files.

| Why there were so many files | Fix | 43M changes on 40M entries |
|---|---|---|
| We flushed before each ingest, to store how far the files reach | | 412 s, store alone, on busy cores |
| RocksDB flushed by itself before each ingest, as substring pieces from the first seconds were still trickling into the write buffer | The mark is a small ingested file too (5d79d12) | not done after 155 s, in a cluster |
| | At the gate the pieces move in one write (a1bbae7) | 104 s, store alone; 123 s in a cluster |

The store alone now does 412,000 a second on four cores (510,000 early, 375,000 late), and a reverted server in a cluster 358,000.
A change costs it about 7 µs: 2.7 to prepare, 2.1 on the writing thread, and 2.0 for the files. The network, the core and the journal add over 2, so
four cores are nearly full, and 500,000 would need less work and not more threads. The next saving would be to make a fragment's bytes
straight from a change's bytes, which means the merge rules in two places. We left it.

## The cold catch-up did not move

A new process that is 180,000 changes behind spends 4.5 s of CPU on two cores: 1.1 preparing, 0.7 writing, 1.6 in the compilers, and 1.1
elsewhere. Nothing in it is large. Times are from the log, from opening the disk to serving, on reserved cores of a busy host.

| Tried | Before, s | After, s |
|---|---|---|
| Slices no longer joined, substring pieces put off, the cache left empty; 2 cores | 1.95, 2.20 | 2.16, 1.94, 1.95 |
| The same on 4 cores | 1.60, 1.19 | 1.49, 1.42 |
| The optimising compiler only on idle cores; 2 cores | 3.02, 2.63, 2.17 | 2.33, 2.52, 2.32 |
| The same on 4 cores | 1.28, 1.49, 1.30 | 1.18, 1.13, 1.28 |
| A 30 MB young generation, to touch fewer new pages; 2 cores | 3.02, 2.63, 2.17 | 2.50, 2.54, 1.87 |
| The same on 4 cores | 1.28, 1.49, 1.30 | 1.70, 1.58, 1.42 |
| The optimising compiler's thresholds ten times higher; 2 cores | 2.16, 1.94, 1.95 | 2.75, 2.23 |
| No optimising compiler; 2 cores | 2.16, 1.94, 1.95 | 1.66, 1.48 |

Only the last is clear, and it would cost a server its speed for good. In the store alone, four runs each, merging a whole slice's
changes by entry (3.9 to 4.6 s of CPU), not sorting as well (3.8 to 4.1) and doing so in smaller slices (4.1 to 5.0) were no better than
what we have (3.4 to 4.9): what the preparing threads saved, the skip list or the collector took.

## While serving

A heal delivers batches of about 2,000 changes to a server whose cache is full. The writing thread prepared them, folded each into its cached
record, and wrote them. Now other threads prepare, and fold during the write (9fe923d). The writer takes whatever folds are done and does
the rest itself, so it never waits for the other thread. The store alone, on four cores, went from 52,000, 54,000 and 55,000 to 92,000, 102,000 and 92,000 changes a second.
Cold records are now dropped instead: see [draining.md](draining.md).
