# What a server spends beyond its cache

## The problem

On real machines with 40M entries, a server that applies 3,000 writes and answers 625 reads a second used 1.4 to 1.5 cores. The target is 0.8.
[The last work on this](spending-less-on-a-change.md) had gained nothing at that size, because its directory fitted the cache.

So this work used 11.5M entries and a `cache-size` of 860M, which is the share of 40M entries and 3G. Keys were uniform. One server took the writes, and the measured one, in another site, got them over its link and answered the reads over TLS.
Both shared four cores of a busy machine, with all files in the page cache. Figures are from async-profiler, one run of 20 s each, unless a table says otherwise.

| The measured server, 0.7 cores | Share |
|---|---|
| LDAP | 34% |
| Of that, entries that miss the cache, and terms that do | 10% and 4% |
| The replica, the links and the journal | 13%, 10% and 7% |
| Applying | 12% |
| Sealing and merging layers | 9% |
| The history, the compiler and the collector | 3%, 3% and 2% |

A read took 380 µs. Flat out it takes a fraction of that: at this load each request wakes a thread whose processor caches are cold. The largest gain was therefore in [waking fewer threads](links-on-the-replicas-thread.md).

## Packing each record in the files: built, and lost

A miss unpacks a block of ten records, for which RocksDB builds the dictionary's tables anew. Then it packs its one record for the cache. A fold and a compaction unpack the same blocks.
Commit ac9a8e05 stores each record as [the cache holds it](packed-cache.md), by a numbered dictionary that is kept in the store. A miss is then a copy. Commit 1ac39259 takes that back.

| | Blocks | Packed records |
|---|---|---|
| Entries that miss, as a multiple of the terms' misses, whose work is unchanged | 2.7 | 1.9 |
| The same on the server that took the writes | 2.6 | 1.5 |
| Folding 1.6M changes, s | 31 | 29 |
| Of that, reading the old records | 16 | 8 |
| Flushing and compacting them, s | 42 | 34 |
| **Bytes of an entry in the files** | **127** | **209** |
| The imported store, GB | 2.6 | 3.5 |

That saves about 6% of a server, for a third more disk. **We had expected the files to shrink,** since an old measurement had 207 bytes in blocks and 189 packed.
But an import now [stores siblings together](import-in-tree-order.md), so a block's records share much more than a dictionary can know. A dictionary from finished records would have given about 185.
A server of 8 GB holds only a part of 40M entries' files in memory, so larger files mean more reads of the disk, and slower copies and backups. Blocks stay.

The work also showed that a stored dictionary keeps pieces of its samples for good, password hashes included. That commit shuffles away every byte that few samples share, which makes packed records 2% larger.

## Smaller things

| | Share of the server | Verdict |
|---|---|---|
| Making a zstd context for each frame between sites | 0.7% on receiving | Each thread keeps its own, since c73aa130. |
| The token's file | 3.7% | Left. Native calls would [halve it](spending-less-on-a-change.md#the-tokens-file), as a second path through the check on which every promise rests. |
| Applying reads from the files or the layers | 4% | Left. Only a delete reads its entry, to date its groups. An add asks the filters whether its ID and its name are new. |
| Packing a missed entry for the cache | 1.5% | Left. Packing only on the second read would let entries that are read once push the others out four times sooner. Not built. |

The first profile had 39% of the server in something else: [a repair that read the whole directory](bugs/a-repair-reads-the-whole-directory.md).

## Together

Labs with that directory and load ran side by side on a quiet machine, and changed cores between three runs. Each measured 20 s after 70, before any fold.
The measured server had four cores of its own, and was the only witness of all writes. *Before* is commit b42e1881. *After* adds the contexts and the links on the replica's thread.

| The measured server | Before | After | After, with `glibc.malloc.hugetlb=1` |
|---|---|---|---|
| Cores | 1.15, 1.08, 1.07 | 1.05, 1.01, 1.23 | 1.25, 1.02, 1.01 |
| Of those, the replica and the links | 0.41, 0.40, 0.40 | 0.32, 0.33, 0.33 | 0.32, 0.33, 0.33 |
| LDAP | 0.27, 0.23, 0.23 | 0.26, 0.23, 0.33 | 0.36, 0.24, 0.24 |
| Wake-ups, thousands a second | 11.4, 13.0, 13.1 | 8.9, 9.3, 10.3 | 9.9, 9.6, 9.6 |

The two runs over 1.2 had the same four cores, which no run of the old code had. **So the gain is about 0.07 cores, and the target of 0.8 is missed.** Huge pages for RocksDB's memory gained nothing.

**ZGC is still not measured at this size.** Its labs in these runs did not start, and a later run shared its cores with a build and fell behind its load.

## Each kind of request

About 85 kinds were timed on that directory, with 400,000 changes in layers and 600 writes a second going on. Searches for substrings took 3 to 60 ms, and once 160.
The worst gap was a first page from one part of the tree. The index gives candidates from all sites, and each had to be read to learn that it lies elsewhere.

An import gives a subtree consecutive IDs. A search now finds those bounds by bisection, and begins with the candidates between them. That is only a guess at its first matches, and the usual plan still finds all others.
A sorted search now gives its cursor twelve steps, and not one, for each uncached entry that the index gave in vain.

| The first 50, ms: the range of up to four runs | Before | After |
|---|---|---|
| `(cn=a*)` in one site | 960 to 1,405 | 13 to 37 |
| `(sn=Chen)` in one site | 138 to 1,206 | 5 to 26 |
| `(cn=d*)` among the devices | 1,629 to 2,199 | 4 to 36 |
| All groups, sorted by `cn` | 16,682 | 3,433 and 4,978 |
| One site, sorted by `uid` | 46 to 113 | 62 to 364 |

The first version passed the index's keys before it tried the subtree's own first entries, and took `(cn=*)` among the groups from 5 ms to 38.

These are still slow:

| Request | ms | Why |
|---|---|---|
| `(cn=t*)` among the groups | 200 to 450 | Over 50,000 keys of people come before the first group's. |
| The first range of a group of 250,000 that nobody has read | 3,950 | It reads every member. |
| `numSubordinates` of 14 sites | 570 | It counts 10,000 children of each. |
| `(sn=*t)` | Over 4,000 | One letter makes no piece, so it scans. |

A directory that grew by adds has no such runs of IDs, and gains nothing from the guess.

## What stands in the way

- **Cold caches.** No method has over 2% of the measured server. What is left of a miss is RocksDB's own way to a block, through code that has left the processor's caches since the last request.
- **The fold.** Folding and compacting cost 46 µs a change, which is 0.14 cores at 3,000 a second, on top of the table above.
- **The peak.** In its profile a write's record is decoded twice and encoded once, which is 6% of the server, and no method has over 3% by itself. Attributes by number would save about 3% by our estimate, for a new form of every record. Not built.
