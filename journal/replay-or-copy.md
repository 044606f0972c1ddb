# Replay or copy, when a server is far behind

## Problem

A server reverted by four hours at 3,000 writes/s is 43M changes behind on 40M entries, and should serve in 120 s. That is
360,000 changes a second. The prototype's read-modify-write managed 57,000.

## Both are built

Replay is the ordinary pull. A copy is needed anyway, for empty disks and for snapshots older than the journal.

| | 1M entries | 40M entries, 43M changes behind |
|---|---|---|
| Replay | 2.05M changes in 9.8 s on an idle machine: 209,000 a second | 214 s in the store alone; later runs of 6M reached 270,000 a second, which would be 160 s |
| Copy | 330 MB in 2.5 to 5 s between 2-core machines | 103.6 and 103.2 s to a saved write, with 24 GB copied in 96 and 98 s |

Blind writes took replay most of the way, and then one thread inserting into RocksDB's memtable was the limit. The copy
runs at the disk's speed, and leaves the receiver with the source's files and no backlog of its own to fold.

## The rule

At the gate, copy when the backlog is over 5M changes *and* the copy is under 1,000 bytes for each change behind. The ratio
is 250 MB/s over 250,000 changes/s. It was a guess made before either ran, and the measurements happened to agree.

The floor is for clones. Thirty clones 1M changes behind on 1M entries would each be faster by copy alone, but together they
would read several times as many bytes from sources that are serving clients.

## What we would do next

- A quarter of the copy is journal. It is copied whole because a server that starts with none has in effect trimmed without
  a majority, which is history 18. Copying only from the point that the voters show would be safe, and would save about 25 s.
- Bulk pulls have a byte budget and copies only a slot. In both 40M runs the sources fell 15 s behind their clients. The
  machine was at load 65 to 110, so we cannot say that the copy did it, but an unthrottled copy is the first suspect.
- The 40M trial itself went wrong once: its sources were kept in memory-backed files to save disk, and together with other
  work they ran the machine out of memory for twelve minutes. Both timed runs came after that.
