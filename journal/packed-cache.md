# Cached entries are packed when they do not fit

## The problem

With 10M entries and a cache of 3G, over three lookups in four missed the entry cache. A profile of searches gave 43% of the CPU to RocksDB's read of the entry, and 25% to `send`. With everything cached, `send` is 48%.
A miss unpacks a block of 8 KB for one record of 790 bytes, and RocksDB's build loads the dictionary's tables anew each time. That is about 20 µs, from the page cache. At 40M entries it is often a read of the disk too.

## The roofline

The kernel takes 9 to 10 µs of a search: `send`, `recv`, `epoll` and the token. Four misses of the processor's caches take 2 more. So four cores can answer about 340,000 a second, and did 220,000 to 250,000 from the cache.
With a block for each they cannot pass 125,000, whatever else is tuned. Twice OpenLDAP's rate is about 150,000. So the miss has to become rarer, or cheaper.

## Options

| Option | Verdict |
|---|---|
| Smaller blocks, or a dictionary without trained tables | Both change the stored form, and make files larger where the page cache is already short. Not built. |
| Read table blocks ourselves, with a prepared dictionary | It would save a third of a miss, for a second reader of RocksDB's files. Not built. |
| The layers' row codec | It codes columns over many rows, so it has no cheap single record. |
| Two caches, a small plain one before a packed one | Each write, mount and bar would have two keys to outdate. Unpacking turned out too cheap to be worth avoiding. |
| **Each cached record is packed by itself, with a dictionary** | Chosen. |

We tried zstd on 10,000 users of the generated hospital, whose records have 788 bytes on average.

| Dictionary | Level | Bytes | Packing, µs | Unpacking, µs |
|---|---|---|---|---|
| Four records as they are | 1 | 248 | 6.9 | 0.6 |
| Trained, 4 KB | 1 | 204 | 2.1 | 0.7 |
| Trained, 16 KB | -1 | 203 | 2.4 | 0.4 |
| **Trained, 16 KB** | **1** | **189** | **2.1** | **0.9** |
| Trained, 16 KB | 3 | 183 | 2.4 | 0.7 |

We had expected 5 µs for packing, and nearly gave the idea up for that. The times are from a busy host, and differences under 0.3 µs mean nothing. In a loaded server, whose processor caches are cold, unpacking takes about 2 µs.
Real names vary more than generated ones, so expect less than this factor of four.

## How it works

Once a server serves, the warmer reads about a thousand records from all over the store. If records of that size would crowd the cache, it trains a dictionary, which takes 25 to 60 ms of spare time. Until then, and in a directory that fits, nothing is packed.
A cached value says by its first byte whether it is packed, so both kinds lie side by side, and the cache's rules for writes are untouched. The dictionary is never stored or sent.

A record that a write has just changed stays unpacked, because every write waits for that thread. So do records under 256 bytes, such as the base, and those over 8 KB.
The summaries for listing groups are packed too. At 40M entries they would not otherwise fit beside the terms; that was computed, and not run.

The warmer now loads entries at 200 bytes of cache for each, where it needed 400. Terms get 72 bytes an entry instead of 96.

## What it gains

With 10.2M entries, a cache of 3G and evenly chosen users. The host's speed changed by half between runs, so the share of `send`, whose work is fixed, says more than the rates do.

| | Searches a second | Sign-ins | Reading the entry's block | `send` |
|---|---|---|---|---|
| Before | 55,000; 86,000 | 42,000 | 43% | 25% |
| Just after the warmer, with the old room for terms | 100,000 to 105,000 | 52,000; 53,000 | 29% | 32% |
| After 90 s of load | 90,000 to 139,000 | 49,000 | 21% | 36% |

In the first row the terms were still being loaded, which took 10% more. The first read of a group of 250,000 took 0.8 and 1.1 s, against 2.2 with a cache of 1G on busier cores.

On another machine, `bench/serving rates` took turns with 0.5.0 at that size. Its host withheld a fifth to two fifths of the CPU, and a second benchmark ran beside it.
Searches were 48,000, 49,000 and 59,000 a second, against 13,000, 20,000 and 22,000. Sign-ins were 25,000 to 27,000, against 11,000 to 16,000. That includes the gain from [the terms' own room](terms-in-the-cache.md).

At 40M entries, 3G now hold about 5.5M entries instead of 1.5M, by computation. That is more than all the staff of one site.

## What it costs

- A miss costs 3 to 4 µs more. With evenly chosen keys and a cache that holds few even when packed, that is a loss of about 3%.
- A directory with between 200 and 400 bytes of cache for each entry is now read once at each start, at the lowest priority. We estimate 30 to 50 s of CPU for 10M entries. Its server's memory also reaches `cache-size` sooner.
- Up to 64 pairs of zstd contexts, of about 150 KB each, lie outside `cache-size`.

## Listings

Packing added a fifth to the CPU of a long listing, which also pushed everybody else's entries out. Candidates that are neighbours by ID are now read from the files in one pass, and are not cached.

With 10.2M entries and 768M, which is the share of 40M entries and 3G, `ldapsearch` took these times, in pages of 1,000. Each is one run on four cores, with the files in the page cache.

| Seconds | 0.5.0 | Now |
|---|---|---|
| One site's 583,000 users | 9.7 | 5.0 |
| The first 2.3M of all users | 17.9 | 17.2 |
| The first read of a group of 250,000 | 1.4 | 1.7 |
| All groups, with 16.7M members | 29 | 44 |

A page is asked for only when the last has been printed, so the client's own time is in these. The host was busier for the 44 s, but each member now also costs the unpacking of a page of summaries.

**A wrong guess.** We thought that a unit's names were in another order than its IDs, so that a walk by name took a block for each entry. "Walk a large unit in the order of its IDs" gathered the IDs first, and took 5.2 s against 5.0.
[An import numbers siblings by name](import-in-tree-order.md), so there was nothing to gain, and it is gone again.

`numSubordinates` has only to show that a unit has over 10,000 children. It now counts the first child's neighbours in one pass, and goes by name only if they fall short.
All sites of 10.2M entries, with a cache of 64M on a busy host, took 1.0, 0.6 and 1.0 s, against 2.1, 1.5 and 3.2 for single reads.
