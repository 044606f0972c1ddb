# What a lookup costs when the directory outgrows the cache

## The problem

With 10M entries we were no faster than OpenLDAP. A cached lookup took 21 µs of CPU on a busy host, half of it in the kernel. One that missed took 72.
The profile gave 29% to the index of `uid` and 19% to the entry.

## Terms get their own room

A term takes about 40 bytes in the cache and an entry 800, yet a term is the dearer to miss. In one ring they had the same chance to stay.
Terms now have rings of their own, with room for two an entry and at most half of the cache. The warmer loads those of `uid` however large the directory is.

With 10.2M entries and `cache-size = 3G`, the index fell to 2.4% of a lookup's CPU. With 40M entries in 3G, three quarters of the uids should fit; that was not run.
The price is up to half of the cached entries. At 40M with even keys that is 5% more reads of entries, by computation.

A complete table of hashed uids would take 5 bytes each. It was not built: to prove that a value has no second holder it must follow every write, mount and fold, and it would be empty after each revert.

## Blocks of entries pass the block cache by

What was left was RocksDB's read of the entry, at 44%. Much of that was `memcpy` and eviction: each unpacked block went into memory that had just been evicted, and so was cold in the processor's caches.
[An earlier try](first-seconds.md) at 3,000 reads a second had shown no gain from leaving these blocks out. Flat out it does. The two took turns every 3 s in one server, with 10.2M entries and 1G:

| | Lookups a second, thousands | CPU for each, µs |
|---|---|---|
| Blocks are kept | 25.8, 24.8, 25.3 | 81, 84, 86 |
| They are not | 33.0, 32.7, 32.1, 32.3, 31.1 | 64 to 71 |

A listing reads neighbours, and needs the block again. So a block is kept if the same thread's last entry was near.

## The floor

Unpacking an 8 KB block with its dictionary is most of what remains. OpenLDAP pays nothing like it, and its files are six times as large.

## The first read of a large group

A group of 250,000 among 10.2M entries took 2.3 to 4.1 s on four busy cores, all from the page cache. The target is 1 s. Each member costs one block, at 25 to 40 µs.
Its records now pass the cache by, which spares other clients 200 MB of it and showed no gain for the read itself. A sixth of the time went on new zstd contexts, which RocksDB makes when more threads than cores unpack at once.

At 40M entries those blocks are 880 MB, or 3.5 s of the disk, so no tuning can reach the target. The member's name would have to lie in its key of the group's index, and be rewritten at each rename.
That is about 1 GB more on disk and a new layout, and was not built.

## Cached searches

We had suspected that they were slower than 0.5.0's. Profiles of both, taken in turn, match within two points in every part of the search, and their best runs took 22.4 and 22.2 µs. `send` alone is over 40%.
