# The cost of replaying a backlog into layers

## The problem

A backlog that comes as single changes is made into layers on all cores, and those are mounted. That took three to four times as long as the bulk apply of 0.5.0, which wrote RocksDB's tables and took 5.6 s for 3M changes on four cores.
It is the way in for a backlog from a server of 0.5.0, and for a journal that is far ahead of its store. After a crash that is ten seconds of changes.

## Where the time went

`StoreBenchmark`, 2M entries, 3M uniform changes, three cores of a busy host: 14.0 and 15.9 s, for 41 and 46 s of CPU. The compilers took 10 s of that. The rest, in shares of the samples in Java code:

| Part | Before | After |
|---|---|---|
| Entering writes in the skip lists, with any sort | 27% | 12% |
| Decoding changes, and making states and index keys | 21% | 26% |
| Writing the layers | 31% | 39% |
| Merging, once there are many layers | 12% | 9% |
| Checking names | 4% | 7% |

## The change

`LayerBuilder` gathers a quarter of a table's writes and sorts them, and the skip list searches on from the key that was added last. They were timed only together, as neither is of use alone.

| 9M changes, alternately | Seconds | CPU seconds |
|---|---|---|
| Before | 42.2, 41.7 | 124, 123 |
| After | 35.2, 37.6 | 103, 110 |

At 3M changes it showed no gain: 13.7 to 15.3 s in three runs.

## Wrong guesses, and what is left

We expected the limit to be the mounts, which the writer does one at a time. The writer had under 1% of the samples, and all cores were busy.

A change now costs 12 µs, and no method has over 4% of that. 0.5.0 needed about 6 µs. Most of the difference is the layer's codec, whose small files are what make a rejoin quick.
A plain kind of layer for replays would be a second format, which every merge would then have to pack. We left it at that.

## A second pass

4M changes to 4M entries, with three cores of a busy host. One run each, so the differences are near the noise.

| Change | CPU seconds |
|---|---|
| Before | 62.4 |
| A layer is written straight from one sorted batch, with no skip list and no sort of each slice | 56.0 |
| Portions are three times as large where the heap allows | 53.0 |

We expected a quarter from the first. But reading the writes in sorted order misses the processor's cache nearly as often as the skip list did, and the workers' own samples fell by only 7%.
The second is for the checks of names, which took a fifth of all: each mount asks every earlier layer, and one filter in forty errs and costs a page. So a replay still takes well over 0.5.0's time.

On the live path at 30,000 changes a second, the writer spent 26% of its time searching skip lists, and 14% seeking in indexes that were empty, for each batch with a delete.
Nodes now lie apart from their values, and the writer remembers which indexes are empty. The whole store then used 0.9 cores where it had used 1.1 to 1.3, but those runs were not alike, and the two changes were not timed apart.
