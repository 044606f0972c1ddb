# Verify, backup and export: each reads everything once

## The problem
At a million entries `verify` took 12 s, a backup 3.6 s against `mdb_copy`'s 1.5, and an export 7 to 10 s. Profiles of the
serving process showed that each did something to every byte that it did not need to do.

## Verify
The digest decoded each record, cleared three local fields, dropped links to deleted groups, and encoded it again. For
nearly every entry the result is the stored record with another header. `SharedRecord` (4916253) checks that, by counting
the stamps to see that nothing removed follows them, and copies; any other record goes the old way. The server's CPU for
one pass fell from 9.4 to 3.8 s on a busy machine.

| Not built | Why |
|---|---|
| A faster hash than SHA-256 | It is 16% of what is left, and servers of two versions must agree during an upgrade |
| A digest kept up to date with each write | It would add a read to every blind write, and would not notice a damaged disk |

On one thread the whole command took 4.4 to 4.7 s, against 8.1 to 8.6 s. We had first ruled out more threads, because all
servers compare at once while they serve. Once administration ran at a low priority that objection was gone, so `verify`
now has pages of records hashed on three threads while one reads: 3.4 and 3.5 s, against 8.9 to 9.8 s. The background
comparison keeps to one thread. (Three servers on four pinned cores each, just started, alternating, on a busy machine.)

## Backup
Zip's "no compression" still passes every byte through zlib, on both ends. Stored entries (61332e8) need their checksum
first, so the server reads each file twice, the second time from the page cache. The client syncs the file while it grows.
A plain copy and sync of the same files took 0.45 s, and the backup 1.2 to 1.5 s in the same minute. Alternating with 00a0859
on servers that had just started, it took 1.4 to 1.9 s against 1.9 to 2.8. The rest is a JVM's start, for which the
operators' commands now have a start-up cache (0.15 to 0.2 s less), and the JDK's HTTP server, which sends a stream of unknown
length in chunks of 4 KB. Knowing the length would mean predicting the zip library's headers, and we did not.

## Export
An earlier trial found no gain in writing values straight from their BER (export-groups.md), and the profile now says why:
the scan and the socket shared one thread, which was the limit. With a thread for writing (e6c46ff) the cheaper formatting
counts. On a busy machine an export went from 13.4 s to 5.9 and 7.9 s with the formatting alone, and to 4.6 and 5.6 s with both
(the last two on pinned cores). The output is byte for byte the same.

Alternating with 00a0859 on pinned servers that had just started, the gain was smaller: 5.2 to 6.2 s against 6.7 to 8.0. The
writing thread is now the limit, with 2.7 s of CPU for those chunks of 4 KB. Four formatting threads in place of two did not
help (6.5 and 6.7 s). Nor did zstd on the wire in one hurried trial on shared cores (8.9 and 9.2 s against 6.7 and 6.8, though
that server lacked its start-up cache): it runs on the same thread, and the client's CPU rose too. Neither was kept. The next
thing to try is an HTTP server that sends larger chunks.
