# Where the disk goes at 40M entries

## The problem

The limit is 20 GB. We had written 12 GB after an import and found 19 to 20 after 43M changes, so 8 GB seemed to be waste. Measured again, the import took 14.0 GB, and the changes added 4.7.

| GB | Imported | After 43M changes, before any compaction |
|---|---|---|
| Entries | 8.3 | 12.0 |
| Indexes | 5.2 | 5.9 |
| Names and the list of untidied entries | 0.5 | 0.8 |

Little of that growth is waste. Half of all users gain a stamp and a change time, removed links keep their stamps, and there are 2M more devices and 4M tombstones.
Tidying drops the old password hash, but adds two index keys. So the margin had to come from the base.

## Compression of the last level

100,000 users in one file, on busy cores, one run each. Times are CPU, for a read that misses RocksDB's cache and for each entry written or scanned.

| | Block, kB | Bytes an entry | Write, µs | Read, µs | Scan, µs |
|---|---|---|---|---|---|
| LZ4, no dictionary | 4 | 408 | 1.9 | 7.0 | 0.9 |
| LZ4, 16 kB dictionary (before) | 4 | 276 | 5.6 | 7.0 | 1.0 |
| LZ4, 64 kB | 4 | 262 | 6.9 | 6.6 | 0.9 |
| LZ4 HC, 64 kB | 4 | 210 | 37 | 5.7 | 0.9 |
| zstd 1, 16 kB untrained | 4 | 237 | 9.2 | 11.5 | 2.2 |
| zstd 1, 16 kB trained | 4 | 213 | 9.2 | 17.4 | 3.0 |
| **zstd 1, 16 kB trained** | **8** | **207** | **5.4** | **15.0** | **1.5** |

LZ4 HC is the best for readers, but compaction would need most of a core at a shift change, by our estimate. The binding's zstd loads its dictionary's tables again for every block, which is half of the
cost of unpacking one; that is why the larger block is no slower to read. A store this large mostly reads from the disk, where 8 µs is small and a quarter more in the page cache is not. Stores under
10M entries keep LZ4. A store is sorted into one kind or the other when it opens, by the size of its files, and compaction converts old files in time. Both releases read both.

| With zstd | GB |
|---|---|
| Imported | 11.8 |
| After the 43M changes | 16.2 |
| The most in an hour of tidying and compaction; at its end, with 6M changes left | 16.9; 15.9 |
| The folder at its fullest, during the first compaction after the replay | 19.6 |

That peak is the compaction's output beside its input, and lasted under a minute. After it the folder stayed under 17.9 GB, sampled every 20 s.

The indexes had nothing to give: blocks of 16 kB saved 9% and tripled the time of a read, and longer restart intervals or level 3 saved 2 to 4%.
