# The journal has files of its own

**Problem.** The journal is the only thing synced on the write path, twice for each write (origin and witness). It is
also what a reverted server fills and its source reads, and it is opened at every start. It could be a RocksDB, which
we have anyway, or plain files, which we must get right ourselves.

**Both were built** and raced in commit fbfa3ed (`JournalRace`, removed after it). The RocksDB side got the kindest
set-up that we could think of: its own database, one record for each batch, no compaction, no compression. Changes of
100 to 500 bytes, three alternating runs on a shared 32-core KVM guest with ext4:

| | Segment files | RocksDB |
|---|---|---|
| One change appended and synced, p50 µs | 267, 203, 182 | 380, 280, 339 |
| The same, p99 µs | 482, 416, 424 | 704, 635, 654 |
| Bulk append, million changes/s | 1.63, 1.69, 1.42 | 1.00, 0.58, 0.51 |
| Bytes written for a change | 309 | 610 (log, then table) |
| Open with 600 MB, ms | 25, 19, 25 | 34, 100, 102 |
| Sequential read, million changes/s | 4.3, 4.4, 4.1 | 5.9, 5.5, 6.6 |

The first RocksDB run hung for good: with compaction off, it stops writes at 36 files unless told otherwise.

**Chosen: files.** RocksDB wins only at reading, where both are twenty times faster than anything that consumes the
changes. A sync is a third cheaper because small writes go into space already filled with zeros, so no file size has to
be committed. The fill is 512 KiB at a time, not a whole segment: a data directory is copied for every snapshot.

**What we had to get right ourselves**

- *A torn tail against damage.* Power loss may keep a later page and drop an earlier one, so "a good frame follows the
  bad one" does not prove damage. Each frame says how much of the segment was synced when it was written. A bad frame
  below any later frame's mark was once durable, and the directory is set aside; any other is cut off.
- *Missing pieces without reading.* A segment's name has its byte offset in the whole journal, so a listing shows a lost
  or shortened one. Only the last segment (16 MiB at most) is read at a start.
- *A failed sync.* Linux then marks the pages clean, and the next sync succeeds without them. So a failure ends the run,
  and every opening writes the possibly unsynced tail again.
- *Damage must not spread.* Old segments are checked only when read, so a seed copy checks all of them before it is used.
- *A swap under a paused process.* RocksDB opens and deletes files by path from its own threads, which no token check
  can fence. All paths therefore start at `/proc/self/fd/N`, an open descriptor of the state directory. Java does not
  tell a channel's descriptor; we find it by comparing inodes, which avoids linking a native call at start-up. A host
  that overwrites the open files in place, rather than replacing them, is outside this protection.
