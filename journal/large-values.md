# Small writes beside a load of photos

## The problem

One client that loaded 200 KB photos held up small writes on other servers for up to 3.7 s. The target is that their p99 at most doubles.

A photo is written many times on every server: to the journal, by a flush, by tidying, by another flush, and by each compaction. Flushes and compaction are
held to 96 MB/s for the sake of the journal's syncs. With three full write buffers RocksDB stops all writes, and it did so about every 6 s. Lifting the cap only moved the stall.

## What we changed

| Change | Why |
|---|---|
| Writes of 32 KiB or more take turns at 20 MB/s, and those from other servers use up turns too | The large writer should wait, not everyone. A first write never waits, so one large entry is as quick as before. |
| The janitor's slices and spells are bounded in bytes, and it writes at most 33 MB/s | A slice of 32 photos was one write of 6.4 MB, and a spell held 200 MB of heap. |
| A journal segment of mostly large changes is not packed | See below. |

The first two went in together, so their gains are not apart. The fixed rate is a price: a faster disk does not load photos faster. On our machines it cost nothing, since the stalls took as much.

| Not built | Why |
|---|---|
| RocksDB's blob files | They take whole values, and a change is an append. They would save compaction only after tidying, and copies, checks and 0.3.0 know only table files. |
| A lane for small writes in the journal | A journal is confirmed as a prefix. |

## The rest was the collector

On separate machines the p99 still rose fourfold. We expected the disk. But a plain sync beside the server had a p99 of 3 ms, while collections took up to 86 ms. A heap that was
touched in advance made them 6 ms: in a virtual machine, a collection that copies into new memory waits for the host. A server allocated about 40 bytes for each byte of a photo. A quarter of
that was the journal trying to pack segments that cannot shrink, and it held those copies for long enough to survive collections.

Three servers on 4-core virtual machines, capped at 1 Gbit/s and 250 MiB/s, with 300 small writes a second and one client that loaded about 30 photos a second:

| p99 of small writes, ms | Alone | Beside photos |
|---|---|---|
| Before (four other machines, 20M entries) | 38 | 175 |
| Turns, and a janitor bounded in bytes | 21 | 80 |
| That, with the heap touched in advance | 17 | 29 |
| That, without packing instead (chosen) | 19; 32; 17 | 39; 37; 43 |

Touching the heap would slow every start, so it is not the default. The last row ran after the third on the same machines, whose hosts may have kept that memory ready.

Three servers on one quiet machine, four cores each, old and new alternately. One client made small writes in turn, and another loaded photos on a second server for 20 s.

| | Before | After |
|---|---|---|
| p99 alone, ms | 8.9; 9.6; 9.9 | 7.4; 8.6; 11.0 |
| p99 beside photos, ms | 86; 38; 34 | 10.1; 11.3; 12.1 |
| The slowest, ms | 511; 553; 719 | 32; 34; 36 |
| Photos a second | 69; 95; 96 | 95; 94; 94 |

No load lasted over two minutes. Compaction cannot keep up with 20 MB/s of photos for ever, and writes slow down once 500 flushed files wait.
