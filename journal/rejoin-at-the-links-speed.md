# A rejoin at the link's speed

## The problem

[The first rejoins by layers](first-rejoin-by-layers.md) took 21.4 s with 40M entries and 43M changes behind. The link carries 119 MB a second, the latest values hold 1,227 MB, and a start
was put at 1.3 s, so the floor is 12 s. Of the other 9 s, half were bytes that need not cross, and half were work after the last byte.

## The result

`rig/run revert` at full size, on a host whose 32 cores had a load of 90 to 220. The reverted server had its four cores to itself, but shared the disk. Every run is shown.

| Build | Sources | Seconds | MB |
|---|---|---|---|
| Names checked on arrival; stripping half done | Saturated: 5 cores for both and their load, at 3,000 writes a second | 26.7, 25.3 | 1,490 |
| Stripping done | The same cores, at 1,000 writes a second | 16.0, 13.5 | 1,317 |
| The sending thread is not nice | Saturated, as in the first row | 13.9, 13.8 | 1,320 |
| Tables open at their first use | 12 cores that others used too, at 3,000 writes a second | **14.2, 13.4, 13.8** | 1,326 to 1,335 |
| Reading ahead at full speed during a long gate | The same, with 17 cores | 13.5 | 1,341 |
| Twenty minutes later | 12 cores, at a load of 216 | 15.7 | 1,339 |

In the run of 13.4 s the replica existed after 0.9 s and the copy began at 1.05. It ended at 12.8, a second copy of 33,000 changes took 0.2 s, and the add was saved at 13.4.
The server used at most 3.0 GB with its page cache. A source's data took 15 GB.

The sources were short of cores in most of these runs: their write p99 was 0.1 to 15 s before the copy began, and writes timed out in the first minute after their start.
So these runs say nothing about what a copy costs a source's clients.

## What each change gained by itself

| Change | Before | After |
|---|---|---|
| Each layer is surveyed as it arrives | 4.5 s from 97% of the bytes to the saved add | 0.7 to 1.0 s, of which the last 3% take 0.35 |
| Stripping takes the keys of entries that a newer layer deletes | 347 MB of such keys, before any merge | 118 MB |
| Stripping of rows, now from a gain of 1/32 and not 1/12 | 1,253 MB of rows, half way | 1,132 MB |
| The sending thread has the priority of requests | 60 MB/s from a saturated source | 119 MB/s |
| Tables open at their first use, and reading ahead waits for up to 2 s | The replica exists after 1.3 to 1.4 s. A ten-minute rejoin reads 600 MB. | 0.9 to 1.0 s, and 165 MB |
| A seal every 3 s under load, and an offer waits for no flush of the base | 0.4 to 0.9 s from the replica's start to the offer | 0.1 to 0.5 s |
| A dense layer's IDs are a bitmap | An uncached lookup over 17 layers takes 114 to 131 µs of CPU | 98 to 115, where a store at rest takes 62 to 70 |
| Two kinds of former-name keys are derived from a third | Six keys a delete | Four. Their bytes were not compared on equal data. |

### The survey

| Option | Verdict |
|---|---|
| Take the source's verdict if the receiver has nothing that the source lacks | Not built. A heal still needs the survey, so there would be two ways, and the rarer one would be the harder. The survey's 7 s of CPU fall on cores that wait for the link. |
| Look up each name in every earlier layer | Not built. The last layers would be probed against twenty others, just when nothing hides that. |
| Keep each name's hash, and compare them at the end (as before) | 16 bytes of heap a name, and the comparison comes after the last byte. |
| **One Bloom filter for the mount. Only a name that it has seen is sought in the other layers.** | Chosen. Its size is capped, and a full filter costs only time. |

The old survey also listed every added, deleted and renamed ID. They are now read in lists of 65,536, and the few later questions seek in the layers' events.
Judging a layer without those that follow errs only towards too many contested names and suspects, which a fold prunes.

### Keys of deleted entries

Two thirds of a shift's new devices are deleted within it, mostly in another layer. Their rows must stay, for an undelete. Their keys were 54 bytes an entry, and no read needs them.
A merge had always dropped such keys, and an undelete makes them again. What is new is that a receiver may skip the layer with the delete, because it holds that change and has since undeleted the entry.
So a stripped layer lists those entries (`KEYLESS`), and a mount treats them as it does deleted ones.

### A fold no longer holds its layers

A fold of 43M changes took 17 minutes, and nothing could merge or strip its layers meanwhile. Making it wait for the merges had only moved the problem, and a new index still began a fold at once.
The fold now reads the files that it began with, while the list goes on changing. Each layer carries a mark that its successor inherits, and no merge crosses that mark.
The price is disk: the old files stay until the fold ends, which was 2 GB here.

### Opening tables

`open_files_async` [hangs a close](bugs/closing-a-store-just-opened-hangs.md) if a table is missing, which we could now reproduce. Any finite `max_open_files` makes RocksDB open tables lazily, by a much older path.
Only stores above 10M entries do so. Their tables' lengths are still checked at the open, and a garbled footer is found a few seconds later.
The first clients of a short rejoin may wait for a table's index, or for the index of `uid`, which is read only once the port is open.

### The short revert

Six seconds behind, with 100,000 entries, trunk had [become slower than 0.5.0](cost-of-a-write.md#on-an-idle-machine). We suspected the receiver's cold code. The logs showed it waiting:
0.5.0 began its pull 0.05 s after the replica's start, while an offer had to seal up to ten seconds of changes and flush RocksDB first.

| With saturated sources, not in turns | Seconds |
|---|---|
| 0.5.0 | 1.6, 2.4, 2.7, 2.9 |
| Before | 1.8, 2.2, 2.4, 2.9 |
| After | 1.7, 1.8, 2.4, 2.5 |

The wait for the offer fell, but the totals are within the noise.

## Other backlogs

The sources carried 3,000 writes and 1,000 reads a second. The first run of most rows met sources that had just started.

| Behind | Entries | Seconds | MB | Ten times the bytes would take (computed) |
|---|---|---|---|---|
| A minute of clients' writes | 40M | 1.5, 2.0, 1.5 | 8 | |
| Ten minutes | 40M | 5.0, 3.3, 2.0, 2.8, 2.9 | 72 | |
| A tenth of four hours, with Zipf keys | 4M | 3.7, 2.5, 2.8 | 71 | 8 s |
| The same with uniform keys and `--realistic` | 4M | 4.4, 5.3, 4.3 | 183 | 18 s |
| A tenth of a week's five peaks | 4M | 6.7, 5.4, 5.2 | 366 | 33 s |

For lack of disk, the sources in the first two rows shared their table files with the reverted server. Those were evicted just before each start, but the sources' reads may have warmed a few pages.
With 4M entries the rig checked every entry. With 40M it checked the clients' answers, and we stopped its last check after ten minutes, as it was still listing groups.
`ratchet verify` then found all 42,185,055 entries identical on a source, which had folded the backlog, and on the reverted server.

## Writes held

`StoreBenchmark` with `paced:1200:30000:uniform`, on 4M entries and four cores that builds and other servers used too. It held 30,000 changes a second for 20 minutes, through five folds, on a median of 1.9 cores.
The unfolded changes peaked at 8.1, 8.4, 8.2, 8.2 and 8.3M, in at most 14 levels. The files grew from 1.1 to 2.9 GB, with tombstones and the kept layers, and had not levelled off.
The p99 of ten-second spans had a median of 22 ms. Nine in ten were under 95 ms, and the worst, during a build, was 2.5 s.

## What is left

- **The rig's source has finished stripping, and a real one at peak has not.** Stripping costs 0.07 s of CPU a megabyte, or 0.24 on a crowded host, and gets a tenth of a core. About 65 kB a second become obsolete.
  So expect 30 to 100 MB more, or up to a second (computed).
- Fewer than 10,000 changes that follow a mount take the live path in cold code, which cost 0.3 to 1.4 s. A second copy takes 0.2 s.
- Realistic data has a third more bytes. Former names are still an eighth of it.
- A new index is ready only after the layers that lack it are folded.
- Preparing the rig first took two sources, which each folded the backlog into a base of their own. One source now does it, and is cloned.

## On a quieter host

With `0c6c3cba`, and 8 cores for each source, three runs took 13.88, 13.75 and 13.59 s for 1,347 to 1,352 MB. Bytes began to flow after 1.9 to 2.3 s, and the add was saved 0.5 to 0.7 s after 97% of them had come.
The sources' sign-in p99 went from 2.9 to 4.5 ms, from 3.7 to 2.6, and from 2.2 to 3.8. No request failed. The check of every entry was not repeated.

## A last pass

**A source at the end of a real peak has little left to merge.** `StoreBenchmark` took 3,000 changes a second for 24 minutes, on 4M entries. Its layers then had 126.9 MB, and 125.0 once every merge and strip was done.

**Taking the cache's first pages stalled the start.** While one thread had the kernel supply them, for half a second, the others stopped for 50 to 90 ms at a time, presumably for the lock on the memory map. It now asks for one huge page at a time.
Ten minutes behind with 40M entries, three runs took 4.4, 2.2 and 2.0 s, and then three of the build before took 3.0 to 3.1. That build had taken 2.2 and 2.5 s earlier, so the gain is not certain.
The sources shared their tables with the reverted server, and a scan was reading the same files.

**The changes that follow a mount** took about 0.2 s in cold code in three profiled runs, and a second fetch takes 0.1 s and leaves some too. We left that. A start reads 148 MB of program, which is 0.6 s of the rig's disk.

**An hour at 30,000 changes a second,** on 4M entries and crowded cores, applied all 108M on a median of 1.8 cores. The p99 of ten-second spans had a median of 21 ms, but one in ten was over 0.5 s, and the worst 9.5 s.
At most 13.1M changes were unfolded, in 21 levels. The files did not level off: they had 2.4, 2.8, 3.4, 4.1, 4.4 and 4.9 GB after each ten minutes. One change in ten leaves a tombstone, which stays for 180 days.

**The rig's check of every entry at 40M** now goes by unit, and still had not ended after 15 minutes on crowded cores.

## On the released code

Three runs at 626065f1, with 40M entries and four hours behind, took 13.8, 27.8 and 13.4 s. Fault tests shared the rig's cores, and the machine's load was 130, 136 and 83 on 32 cores.
In the slow run the first bytes came after 5.3 s, against 1.2 and 1.4, and the link then ran at about half its rate.
In the first two runs the sources could not keep up with their 3,000 writes a second, even before the revert: their write p99 was 15 s, and 44 and 25 writes failed. The runs did not check every entry.
