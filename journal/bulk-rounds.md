# A backlog in rounds of table files

**Status:** replaced by [The cost of replaying a backlog into layers](replay-into-layers.md).

## The problem

Version 0.3.0's store needed 99 s for 43M changes on 40M entries. It encoded 512 changes at a time, so it wrote and indexed much that the next
seconds undid. Every change then passed one writing thread, for the cache, the names and the log. It also guessed a catch-up from batch sizes,
and ran one encoder for exactly 300,000 changes to suit one benchmark ([the files](catch-up-as-files.md), [the cold start](cold-replay.md)).

A prototype took 22 s by turning a change's bytes straight into a record's. It had the merge rules twice, and its 91 overlapping rounds made a lookup six times slower.

## What we built

The core now chooses the path. A *round* holds an eighth of the heap, which is 2.9M changes at 3 GB, and takes three steps that each use every core:

1. As blocks arrive, each operation becomes an item under its entry's ID, and slices of 8 MB are sorted. A member edit also makes an item under the member.
2. The IDs are cut into one range for each core. A core merges its part of all slices, gives each entry's items to one `EntryState`, and writes the file.
3. The index keys from step 2 are merged into files in the same way.

So sorting does the work, and there is no rule for dropping anything. What is superseded loses in the ordinary merge. An entry that was added and deleted
is a tombstone with its body, the same as on any other server, and gets no keys. Names, undeletes and the groups that polling clients must see
need reads, and go through the live path's code on the writing thread, beside the next round's sorting.

Names are stored first, then index keys, entries and the USN. The model test crashes between each two. A crash after the index keys can leave keys that nothing
ever removes, if the repeat cuts its rounds elsewhere and drops their values. Readers check every key, so they cost only space.

## Numbers

`StoreBenchmark`: the store alone, 40M entries, four cores of a quiet AMD EPYC guest, a new JVM with 3 GB of heap and a start-up cache (none for 43M), files in the page cache,
no cap on the disk. The changes imitate `bench shift`, and come as zstd blocks of 40 bytes a change.

| Changes | Time, s | CPU, µs a change | Files, bytes a change |
|---|---|---|---|
| 20,000 | 0.28; 0.28 by the live path | 50 | |
| 180,000 | 0.59, 0.67, 0.72; 1.14 by the live path | 14 | |
| 1.8M | 2.17, 2.21, 2.43 | 4.4 | |
| 9M | 7.4, 7.4, 7.6 | 3.0 | |
| 43M, uniform keys | 34.2 | 3.1 | 79 |
| 43M, Zipf keys | 28.4 | 2.5 | 41 |
| 43M, uniform, with nothing added that is soon removed | 67.6 | 5.3 | 103 |

The 43M rows are single runs, with other trials on other cores. The 99 s and the prototype's 22 s are from another day and a real journal, so they compare only roughly.
The first row is why the core changes paths at 20,000. Both paths gave one digest after 600,000 changes on 1M entries.
A lookup that misses the cache took 160 µs of CPU after 43M changes, before any compaction, against 74 µs before them.

## The roofline, and what keeps us from it

At 250 MiB/s, the files and the journal (79 + 40 bytes) take 19.5 s for 43M. RocksDB reads each file back as it takes it in, to checksum it, after dropping it from the
page cache. The Java binding can switch neither off, so a disk that shares its rate between reads and writes needs 13 s more. The libraries (RocksDB, LZ4, zstd) are 18% of
the CPU, or 6 s of four cores. Both figures are computed.

We are bound by the CPU, with the four cores 96% busy, and **miss the 25 s**. On a loaded machine our own code was 54% of the profile, and the kernel's clearing of new pages 13%.
Apart from array copies (7%), no method had 3%: the cost is in making and encoding a few dozen small objects for each change. The prototype's way would save about a third.
So might storing an operation's bytes as the fragment, which keeps the rules in one place. But a 0.3.0 server that is seeded from such a store could not read it.

| Tried | Result |
|---|---|
| Step 1 skips over plain operations and reuses its buffer ("Find a backlog's operations without decoding the plain ones"), and two spare workers | 9M took 26.9, 27.1 and 28.1 s of CPU against 28.3, 29.0 and 34.9. No gain at 1.8M. Kept. |
| Slices of 2 MB | No difference, on a loaded machine. |
| Training the start-up cache on 1M changes and not 40,000 | 1.8M took 3.2 s against 3.5, and 180,000 the same, on a loaded machine. Left as it is. |
| Each worker reads its own file back | On a capped disk they would all wait at once. Now the writing thread does it. Reasoned, not measured. |
| A round keeps its blocks, in case the list of indexes changes | Unpacked blocks from an old source could fill the heap. It keeps its sorted slices. |

No cold-start mode is left. Cold code still runs badly on many cores, so a store now [begins with two workers](minute-behind.md#cold-code-and-cores).

A site that serves [stages its rounds](healing-in-bulk.md) first.
