# Spending less on each change and request

## The problem

Three servers of four cores should save 1.5 times as many writes as 0.7.0 did. A server that applies 3,000 writes and answers 625 reads a second should need half a core, where the floor is about 0.3.
[Earlier looks](cost-of-a-write.md) had found no method over 5% of a write. A new profile agreed, but its samples fell into a few kinds of waste that are spread over many methods.

## What each change gains

The figures are shares of one server's processor time without its compilers, from async-profiler under `bench speed --uneven WRITES`. Each is from one run on five shared cores, with 1,024 clients before and 160 after.

| Change | Commit | Before, % | After |
|---|---|---|---|
| A change is appended to its cached record, and the next reader merges them | de67c798 | 8.9 | 5.2 |
| A schema keeps the stand-ins that it makes for unknown names. Each reset asks for keys that few schemas define. | 59f2a76a | 2.1 | 0.0 |
| Stored names come from a table, and are not made and hashed anew | 59f2a76a, 2e645690 | 3.3 | 2.3 |
| Attributes are found without a lambda or a table of cases | 59f2a76a | 5.0 | 4.2 |
| Loops take the place of streams over a request's few modifications | 6607f333 | 7.0 | 1.5 |
| Ending a key that the entry lacks is no change of shape, so a reset skips the schema check again | 6607f333 | 3.6 | 0.4 |

**Merging on reading.** Every server merged each change into its cached record, by decoding and encoding all of it. Most records are changed again, or leave the cache, before anyone reads them there.
Now the reader that finds several states merges them and puts the result back, unless a write has overtaken it. A write still merges a record of over eight states or 8 KB, which bounds the reader's work.
The price is that the first read after a change does that merge. At 3,000 writes and 625 reads a second, it was 0.7% of the server's time.
Splicing bytes would be quicker still, but is a second copy of the conflict rules.

## Together

0.7.0 and commit 1c2b7fa1 ran alternately on a quiet machine, with start-up caches. Writes had three servers of four cores, 100,000 entries and 1,024 clients, and were timed for 12 s after 42.
Reads ran meanwhile on other cores, on one server of four cores with 1M entries.

| Thousands a second | 0.7.0 | Now |
|---|---|---|
| Writes | 27.2, 32.9, 34.9 | 36.5, 38.3, 40.6 |
| Searches | 111, 135, 144 | 126, 148, 139 |
| Sign-ins | 49, 51, 65 | 47, 58, 62 |

**So the peak is 1.16 times 0.7.0's at the medians, and misses 1.5.** Reads have not changed by more than the runs differ.

OpenLDAP 2.5 was timed in turns on a smaller set-up, with two cores for the server and 100,000 entries. It answered 52, 52 and 53 thousand searches a second against Ratchet's 152, 139 and 141, and 25, 25 and 26 thousand sign-ins against 52, 53 and 53.
**That is 2.7 and 2.1 times, which misses 3 and 2.5.**

A lab of two sites of two, with no delay between them, then carried 3,000 writes a second, nearly all made in the far site. Each near server answered 625 reads a second over TLS.
In three spans of 9 s, the one that took the far site's changes from its mate used 0.55, 0.63 and 0.57 cores. Its applying took 0.093, 0.092 and 0.097 cores. Its mate ran the code from before these changes, and applied for 0.120, 0.120 and 0.122.

## The token's file

Reading it is 3% of a server's time at the peak, 4% at the usual load, and 4 to 7% under sign-ins alone. These are the medians of three passes in one thread, in µs.

| Way | In a loop | After a sleep | Verdict |
|---|---|---|---|
| `FileInputStream`, as it is | 2.6 | 5.4 | Kept. |
| `Files.newInputStream` | 2.1 | 4.6 | In a second run, where the first row gave 2.0 and 5.5. Within the noise. |
| `FileChannel` | 2.2 | 3.0 | An interrupt closes it, and an unreadable token ends the run. |
| Native `open`, `read` and `close` | 1.7 | 2.7 | A start would wait for the call to be linked, unless there were two ways to read. |
| Native `stat` of the path, and `pread` of a file that stays open | 1.1 | 1.6 | Exact on a local disk. But a real token lies on a share or in a driver, where only an `open` is sure to ask again. |
| A mapping, with inotify for renames | | | Not built. A host's writes to a share raise no event. |

The best way that is exact everywhere would save about 2% of a server. That did not seem worth a second path through the check on which every promise rests.

## What stands in the way

- **The peak.** A write costs the three servers about 240 µs. The thread that parses, plans and answers it takes 41%, the replica 17, applying 12, peers 7, layers 7 and the history 5. In the first of those, no method of ours now has over 1% of the server. Another quarter needs fewer edits in a reset, or a write path that decodes no entry.
- **Wake-ups.** Batches already grow when cores are short: a server woke 26,000 times a second for 3,000 writes, and 5,800 times for 14,000. At the usual load it is the number of rounds that sets them.
- **Sign-ins.** The server's own work on the two requests is 43% of the time. The rest is sockets, Netty, the audit log's write and the token. To go from 2.0 to 2.5 times OpenLDAP, that work would have to halve, and its largest part is under 5%.

## Each kind of request

About 90 kinds were timed on one connection, small and large, on 300,000 entries with varied attributes. The run had two servers on five cores. Most reads took under 1 ms, and most writes 2 to 8. These stood out.

| Request | ms | The small case | Why |
|---|---|---|---|
| A write with a pre-read of `cn`, on a group of 100,000 | 16 | 2.7 | It listed the members, which takes 900 ms if they are not cached. **Fixed** in 4cd07f8b, where a test counts the entries read. |
| A read of a posixGroup of 100,000 just after an edit | 100 | 3.3 | The list is read again. Unchanged, it takes 13. |
| Adding one name to 10,000 of `seeAlso` | 64 | 2.8 | Each name is resolved. |
| Reading `cn` of an entry whose photo of 1 MB was just replaced ten times | 17 | 0.1 | It is too large for the cache, so each read merges every version. |
| A false compare on a dynamic group | 4.9 | 0.2 | It looks for any member, to choose between two result codes. |
| The first request of a virtual list of 240,000 | 1,330 | | It sorts them all. |
| `(name=X)`, `(uid:dn:=X)` or a bit of `userAccountControl`, alone | 270 to 810 | | No index serves them. |
