# Comparing over many layers

## The problem

Just after a heal, `verify` compared [40,000 entries a second](where-the-time-goes.md), which is 18 minutes for 40M against a target of five.
A model reproduced that rate in `StoreBenchmark`. The store had 2M imported entries under 90 layers of 24,000 uniform changes each, which added 370,000 more.
A layer there touches the same share of the entries as one of 90 does at 40M. The limit on layers during a catch-up was raised for this, so that none was merged.

Our guess was that rows were looked up layer by layer. They were already read in one merged pass, which took 8% of the samples in Java code. The checks of [derived state](comparing-under-load.md#what-clients-are-shown) took most of the rest.

| Share | For what |
|---|---|
| 46% | The sampled substring lists, each sought in all 90 layers |
| 19% | The names of entries that the base lacks, likewise |
| 9% | The sampled index keys, likewise |

## Looking where the key is

A level only adds keys, and an entry's keys lie in the base or in a level that has a row of it. So a check asks the base, then those levels, and the whole store only if both lack the key. A fault is still judged by the whole store, and no hash changes.

These steps are one warm pass each, on four cores of a crowded host. Each includes those above it. All gave the same digest.

| Step | s | s of CPU |
|---|---|---|
| Before, on a cold pass | 60.0 | 136.5 |
| The base first, then the layers with a row in the range of IDs. Its cold pass took 80.2 s of CPU | 22.0 | 55.6 |
| Layers chosen by the IDs themselves, and the check of listings likewise | 19.6 | 53.2 |
| Pages of 1 MB and not 256 kB, since each begins with a seek in every layer | 13.2 | 41.4 |
| The same store before it had layers, with the old code | 5.9 | 19.3 |

## Scanning ahead

Each server now goes on to the next two slices while the slower ones finish and the command compares. The requests are those of 0.7.0.

We did not let servers run freely. An entry that is written between the quickest server's scan and the slowest one's must be read again on all, so a minute's lead would make 180,000 suspects.
Suspects were also read with every index key. They now get the comparison's own sample, under which they differed. That was not timed by itself.

Four servers of four cores had just taken 2M changes on 2M entries. They were newly started, had no start-up cache, and took 3,000 writes and about 6,000 reads a second.

| | In step | Two ahead |
|---|---|---|
| Seconds | 30.0 | 27.8 |
| Suspects, and the seconds to settle them | 561, 0.2 | 3,577, 1.1 |

That is one pair of runs, so the gain is not established. The host then grew noisy: one more run in step took 34.8 s, and three runs, of both kinds, passed the benchmark's limit of time.
These servers were alike and near. We keep it for servers that are uneven and far away, which was not measured. It does nothing about one that is always the slowest.

## Old against new

Three alternating runs on a quiet host. One value had been changed on one of the four servers, and every run named exactly that entry.

| | Before | After |
|---|---|---|
| The store of 90 layers, cold, in s | 56.8, 56.7, 50.8 | 20.0, 17.6, 14.9 |
| Its seconds of CPU | 153, 151, 138 | 70, 63, 52 |
| `verify` of the four servers, in s | 50.8, 50.1, 47.0 | 36.8, 31.9, 31.9 |
| Their writes' p99, in ms | 745, 189, 113 | 171, 119, 115 |

The load ended about 24 s into each `verify`, which helps the old code.

## What stands in the way

**Five minutes are still not shown.** They need 133,000 entries a second. The store alone now does 119,000 to 159,000, on four cores that it has to itself. The four busy servers did about 65,000 to 75,000, which would be nine or ten minutes for 40M (computed). Nothing was run at that size.

An entry still costs 17 µs over 90 layers, so the target takes 2.3 cores. A server that merges a backlog has fewer to spare. The profile is flat: 28% for the names, 21% for the merged pass, 12% for folding records, and 15% for the sampled keys and lists.
Without layers an entry costs 10 µs. Sampling the names too would gain the most, but would weaken the check.

We did not pace the hashing by `SpareTime`. Its threads are already nice, and resting would only lengthen the comparison.

## Why servers still do not run freely

In the [full-size trial](where-the-time-goes.md), `verify` of 297 idle servers did about 20,000 entries a second, which is 35 minutes for 42.3M. It was stopped after two.
Each server then hashed the same slices by itself, and the median took 9 minutes. We took the difference for the price of going in step, and meant to let each server run at its own pace.

The times of that second pass say that this would have gained nothing. A comparison ends with its slowest server, not its median one.

| Server | Its machine's time stolen during the load | Minutes for 42.3M by itself, computed from how far it came in 13 |
|---|---|---|
| i-13 | 39% | 36.6 |
| h-17 | 41% | 30.6 |
| e-0 | 14% | 26.7 |

All three were among the 297. So two slices of lead already gave about the slowest server's average. The passes ran at different times, and hosts' neighbours come and go, so a small loss to the step is not ruled out.

A longer lead is not free either:

- A server keeps the hashes of its last five slices. Once a slice that has been dropped differs, the first server and then the odd ones must scan it again, on one thread. Under load nearly every slice differs.
- Suspects grow with the lead, as above.
- The command holds 32 kB for each server and slice. With 320 servers that are 240 slices ahead, that is 2.5 GB.

If a fleet is ever seen whose slowest server keeps changing, we would build it so, with the same requests. The lead grows by one with each slice that is equal everywhere, and falls back to two at the first that is not.
A slice that equals the first server's is dropped on arrival. An idle cluster then runs freely in little memory, and a busy one is compared as now.

What would have helped this fleet is to report the quick servers without waiting for the slow. An operator can do that today, by naming the servers in groups that have one server in common.
Five minutes for all need a cheaper pass on a starved machine: even the median was 9.
