# Keys, compression and the cache: 40M entries in 20 GB

## A number for a key

The design has member values refer to entryUUIDs. But an imported entryUUID is 16 random bytes, and a user appears in about 18 index keys: 290
incompressible bytes of a budget of 500. A local short ID would need a look-up for every replicated change, which is the read that
[blind writes](blind-writes.md) avoid. So the ID is global: an imported entry's position, or the creating run's bits above the RID that the entry takes from its pool anyway.
The RID alone would do while the uniqueness promise holds. The run's bits are there so that breaking that promise would repeat a SID, and not fuse two entries.

IDs in import order also mean that the entries need no sort when they are loaded. The cost is that ID order is not tree order, so a scan tries an entry's
later-numbered ancestors first, and remembers them.

## Compression

1M generated entries of 660 bytes, with all default indexes. One run each on a busy machine, with 32 MB of cache:

| Last level: entries, indexes | Size | Unindexed scan | Cold look-ups a second, 2 threads |
|---|---|---|---|
| zstd with a dictionary, zstd (until 79d69ad) | 301 MB | 1.94 s | 77,000 |
| **LZ4 with a dictionary, zstd** (4c515b5) | 320 MB | 1.26 s | 81,000 |
| LZ4, LZ4 | 474 MB | 1.22 s | 88,000 |

We expected the codec to decide the cost of a cold look-up. It does not: the profile is flat, and is mostly copying, allocation and the search of block indexes.
The third row would be 19 GB at 40M before any change. The second measured 12 GB.

The second row hid a mistake: level 1, which is zstd's fast setting, selects LZ4's slow high-compression mode. A profile of a serving server found it. Level -1 makes
the files 4% larger and took a third off RocksDB's CPU in an import. The 12 GB was measured before that.

Memory-mapped reads gave 6% to 31% more cold look-ups. We left them off, because a host may replace files under a paused server, and a
mapped file that shrinks kills the process instead of failing a read.

## Compaction in a small store

With RocksDB's default level sizes a store of 1M entries has a single level, so every fourth flush rewrote all of it: 62 CPU seconds for 480,000 changes, or
0.4 of a core at 3,000 writes a second, in competition with look-ups. Stores of up to 3M entries now use levels that only double. The same changes cost 10.6 seconds, and the files
ended at 428 MB instead of 390 (one run each). Our first try measured no compaction at all, which was too good: the binding's setter had thrown, and compaction had never started. A test now covers that.
Large stores keep the factor of ten, because there the space matters. We have not measured their compaction under a long, steady load.

## The cache

Entries are cached as their stored bytes, with attributes already in BER, in a ring outside the heap. A map on the heap would have the collector copy every entry
that a miss brings in, and at 40M nearly every read is a miss.

A cache must not let a read go backward. Updating it after the database write would: a reader could see a batch's first entry from the database and then its second
from the cache. So keys leave the cache *before* the write, and a reader's value is accepted only if no write to its stripe overlapped the read.

The first version took a lock for each shard (until ee6b32a). Every search reads its base entry, so all threads met on one of them, and a holder could
be zeroing a new page or off its core. Readers now copy first and check afterwards that the ring has not lapped them. We did not isolate the gain.

A cold cache was the larger loss: 108,000 pipelined searches a second against 450,000 warm, for 15 s or more. A sweep in file order now fills it. It runs at
full speed only while clients are missing, since otherwise 30 clones that start together would each burn a core for nobody.
