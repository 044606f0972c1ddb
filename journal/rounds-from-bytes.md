# Making a round cheaper

**Status:** replaced by [The cost of replaying a backlog into layers](replay-into-layers.md).

## The problem

[Rounds of table files](bulk-rounds.md) left a long catch-up bound by the CPU. With a [backlog of the real mix](generated-backlog.md), 21.5M changes on 20M entries took 48, 54 and 51 s
on the reference rig. That is half of the target's size, so the aim is 12.5 s.

## The roofline

| For 21.5M changes | Seconds (computed) |
|---|---|
| 40 bytes each over 1 Gbit/s | 6.9 |
| Those and 100 bytes of table files, at 250 MiB/s | 11.5 |
| A cold start before, and a first bind after | 2.5 |

So this design cannot meet the aim even on a free CPU. Half of the changes carry an Argon2id hash, whose 66 characters LZ4 cannot shrink. zstd could, but would cost more CPU time than it saves
of the disk's. To be bound by the disk, a change may cost 2.1 µs of four cores, the network included. It cost 7 to 8 on the rig.

## What we changed

These are seconds of CPU in profiles of the store alone, for 14M changes on 12M entries, on one of the rig's machines. They are single runs, and page faults added 4 to the first and 11 to the second.

| Change | Part, before | After |
|---|---|---|
| An entry's only operation goes from its bytes to the record's, if it only gives values | Decoding, merging and encoding: 22 | 12 |
| Slices are sorted by radix, and read in chunks that fit a core's cache in place of a merge | Sorting and merging, index keys included: 15 | 7 |
| A block is unpacked into one array, eight bytes at a time, with one zstd context | Unpacking, without zstd itself: 4.4 | 1.2 |
| Names are read 512 at a time, and stored as a file. Parents are found by skipping from one to the next | 7.2 | 3.5 |
| The file writer no longer computes a CRC that nobody reads, and files are read back through a mapping | 9.5 | 5.8 |
| All of it, without the kernel's page faults | 91 | 57 |

The first is no second copy of the merge rules. `LoneOperation` declines anything that would need one: two edits of an attribute, a value twice, a removal, a second operation.
It writes exactly the codec's bytes, which a test checks, so the format is unchanged. We had thought of storing the operation itself as the fragment. That would save little more,
and every reader of records, and a seed to 0.3.0, would have had to know of it.

Two more changes are outside the CPU's time.

- **The source was the limit in the first seconds.** A server under load sent two blocks in a turn, within a window of 1 MiB, which came to 28 and 32 MB/s. With 16 blocks and 4 MiB it sends 32 to 70, depending on how busy it is.
- RocksDB reads each file through as it takes it in. The writer waited about a second a round for that. Another thread now reads a file back as soon as it is written.

## What did not help

| Tried | Result |
|---|---|
| Passing the slices' memory from round to round, and sorting the next round only once it is free | Marking cycles fell from 20 to 8 in 10M changes. But the collector still grows the heap to its limit, so page faults stayed at 7 to 16% of the CPU. Kept. |
| Rounds of half the size | The same peak of memory, and files 7% larger. |
| Small first rounds, which overlap the pull: an eighth of the size, doubling | 2M changes took 12.3 and 10.3 s, against 10.8 and 10.7. The cores are not idle then: the compilers have them. |
| A lower priority for the workers, so that the pull goes first | Zipf keys: 39.8, 35.4 and 39.0 s to serve, against 36.7 and 32.0. Uniform keys: 31.4 against 42.0. That is the rig's noise, so it is gone. |

## What limits it now

| On the rig, to a saved add | Seconds |
|---|---|
| Uniform keys, before | 48.2, 54.4, 51.3 |
| The same machine, after. Three more runs gave no such time, and served after 34 to 42 s | 39.5, 40.4, 33.2 |
| The same machine half an hour later, with the final build | 63.3, 57.5, 60.7, 61.0 |
| Zipf keys on another machine, with the final build | 34.1, 34.9, 36.9 |

The third row looked like a regression. So we ran the store alone there, with 6M changes and the three builds in turn. The first took 15.0, 14.8 and 18.3 s, the second 10.4, 10.7 and 12.0,
and the final one 11.8, 10.6 and 12.3. The machine had slowed. Figures from these shared hosts compare only when they are taken in turns.

The profile is flat. Page faults are 14% of it, the collector 10%, the compilers 8%, RocksDB's file writer 10%, and LZ4 and zstd 7%. No step of ours has 5%.
Zipf keys are no quicker, since a busy entry's operations are all decoded to be merged.

Two ideas are not built.

- Two thirds of the new devices are deleted in a later round, and need neither index keys nor names. Skipping those would save about a tenth. It needs a look far ahead in the journal, and the gain belongs to this mix.
- The only way under the disk's floor is to answer from the journal's blocks, and write the fragments later. Every reader of records would need that overlay, and a lookup would unpack a block of 256 KiB.
