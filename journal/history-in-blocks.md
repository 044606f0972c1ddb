# The history in blocks

## The problem

The history may cost 5% of the write rate. [It took 8 to 11% of the CPU](cost-of-a-write.md), and 4 to 6% once its compaction was tuned. Each event had three keys: its own, one by entry and one by author.
RocksDB's work goes by the key, in the memory table and again in each compaction. The floor is decoding a change and copying about 50 bytes.

## Options

| Option | Verdict |
|---|---|
| Blocks of any runs' events, in the order of arrival | Not built. With 320 origins, a keeper that supplies one run would read a whole block for each event. |
| Blocks by run, and still a key for each event by entry | Not built. That key is the random one, which costs most. |
| **Blocks by run, and lists of postings** | An author gets a list for each second. Entries share 4,096 lists, which are written once 131,072 postings have gathered. |

The waiting postings are logged in the same write as their events, so the store's account of its gaps stays exact after a crash. They are also in memory, because an undo asks once for each entry.
Blocks must not overlap. So one ends at each hole, and a keeper drops supplied events that it has meanwhile got in another way.

## Measured

The host's load was about 100 on 32 cores, so these are CPU times and shares. `HistoryBenchmark` ran the store alone, and its times include making the changes.

| 2M changes | A key each | Blocks |
|---|---|---|
| 3 servers, 20,000 a second: µs a change | 10.3, 10.0, 9.2 | 4.4, 4.3, 4.0 |
| The same: bytes a change | 48 | 32 to 35 |
| 320 servers, 3,000 a second: µs a change | 12.7 | 7.7 |
| The same: bytes a change | 65 | 53 |

On a lab of three, of which two are keepers, `bench speed --uneven WRITES` ran for 60 s after 40 s of warm-up. The builds alternated.

| | A key each | Blocks |
|---|---|---|
| Writes a second | 3,944, 6,016, 2,080 | 6,777, 3,842, 6,590 |
| The history's and RocksDB's threads, as a share of all servers' CPU | 4.5%, 5.9%, 3.9% | 3.3%, 2.9%, 3.1% |

The rates follow the host's load, and say nothing of the change. The shares leave out the old values, which were about 1% before, and the reading of the journal on the replica's thread.
The write rate was not compared with that of a build with no history.

With 30M changes to 40M entries over 90 days, the store took 49 bytes a change. One entry's history took 15 ms at the median and 111 ms at worst, among 600 entries whose counts were checked. The files had just been written, so most were in the page cache.

Zstandard in place of LZ4 for the upper levels cost no more CPU: 5.2, 5.5 and 4.4 µs against 5.1, 5.4 and 5.2. It saved nothing on small changes. 2,000 replacements of 10 KB of random hex digits took 24 MB and not 39, of which the values' information is 10.

## What a new test found

When a clock went back and forth across the edge of a period, a supplier filled its answer from the first period, and then cut the range at the second's first event. Each 512 KB then filled about one change. It now cuts after merging the periods.
