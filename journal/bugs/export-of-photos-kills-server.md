# An export of photos ended the server

**Found by.** A model, in stress testing of unchanged 0.4.0 servers with large data.

**How it showed.** `ratchet export` of 8,000 people with 100 KB photos ran the serving server out of a 1 GB heap.

**Cause.** Up to 33 batches of 256 entries were read and formatted ahead of the reader, whatever their size.

**Fix.** A batch ends at 256 KiB of stored entries, and 8 MiB may wait. Members are not in their group's record, so formatting ahead also
stops at 512 KiB of text, and the rest of the batch is formatted in its turn.

**Test.** `LargeExportTest`.
