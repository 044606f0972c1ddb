# What a password reset costs

## The problem

[A first comparison](rounds-by-confirmation.md) suggested that a write took twice the CPU of 0.5.0. The target of 50,000 writes a second on three servers of four cores allows 240 µs a write, for all three together.

## The measurement

`bench speed --uneven --warm-up 100 --seconds 20 WRITES` on a lab of three with 100,000 entries, all builds with start-up caches. The servers and the generator shared four cores of a host with a load of about 150.
Times are µs of CPU for each write, summed over the servers from each thread's counters. "All" leaves out the compilers. "Before" is 0e2370c7, and "after" has the five changes of the next table.

| Build | Writes a second | All | LDAP | Replica | Apply | Peer | History | Flush and merge of layers | C2 |
|---|---|---|---|---|---|---|---|---|---|
| Before | 7,336 | 376 | 108 | 71 | 56 | 41 | 17 | 22 | 13 |
| Before | 6,726 | 420 | 118 | 77 | 59 | 42 | 21 | 28 | 22 |
| After | 8,433 | 348 | 85 | 67 | 58 | 40 | 19 | 19 | 14 |
| After | 6,266 | 325 | 76 | 61 | 51 | 33 | 17 | 28 | 20 |
| 0.5.0 | 7,154 | 242 | 63 | 47 | 53 | 32 | | | 9 |
| 0.5.0 | 8,885 | 311 | 84 | 60 | 67 | 43 | | | 10 |
| 0.5.0 | 6,209 | 260 | 69 | 52 | 52 | 36 | | | 17 |

Three more runs got about half of the cores or less, and were still compiling. They gave 501 µs at 3,519 a second before, 503 at 2,263 after, and 495 at 1,517 for 0.5.0.

So the gap was about 1.5 times and is about 1.25, with as much spread between two runs of 0.5.0. Part of the doubling was warm-up: after 30 s the optimising compiler still used 0.6 of a core,
and the LDAP threads took 170 and 189 µs against 92.

## What each change gains

Each is the time in its own methods, from async-profiler on one server, in two runs of each build.

| Change | Before, µs | After |
|---|---|---|
| Lifting an absent lockout is no change of shape, so the whole schema check is skipped | 8.9, 10.5 | 1.2, 0.9 |
| Nor can it set a bar, so the replica's thread looks for none | 5.5, 7.8 | 1.3, 0.5 |
| No password history is built if none is kept, and no tag for passwords of one age | 11.7, 8.9 | 0.6, 0.3 |
| The entry is decoded a second time only for a delete | 5.7, 5.0 | 3.9, 2.6 |
| Former attribute names are looked for once for each write | 8.1, 9.0 | 5.7, 3.4 |

The first two were regressions, from when the lift became an ordinary modification. 0.5.0 also paid for the third and the last.

Most suspects were innocent. Old values cost 2 to 5 µs, service keys 3, views under 1 and unique rules nothing when there are none. The memory table takes 10 where RocksDB's took 18.
The peer threads cost no more without the pause between rounds.

## The history's compaction

Each flush of the history spans its whole period, and RocksDB's first level holds 256 MB by default. Every fourth flush rewrote all of it.
A bare RocksDB with the history's options and keys, a million entries, and a wait for each compaction gave these seconds of background CPU, in one run each.

| First level, MB | Flushes merged | File, MB | 5M events | The fifth million | 8M events |
|---|---|---|---|---|---|
| 256 | 4 | 64 | 60 | 20 | |
| 256 | 8 | 64 | 33 | 11 | 82 |
| 32 | 4 | 16 | 34 | 9 | |
| 32 | 8 | 16 | 27 | 6 | 51 |
| **32** | **8** | **64** | 25 | 8 | 52 |

Smaller files gain nothing. The price is about 20 MB more disk, and a few more files for a query to look in. This was not timed on a cluster.

## What is left

- The history's thread alone is 5% of the CPU, and with old values and RocksDB's compaction 8 to 11%, against an aim of 5. Most of the thread's time goes to inserting three keys for each event.
- Folding a change into a cached record decodes and encodes the whole entry: 16 to 20 µs, and 12 in 0.5.0. Splicing the bytes would save most of that.
- No other part of checking a write takes more than about 2% of a server's time.

## On an idle machine

Release 0.5.0 and commit `07b39a19` ran alternately, three times each. Three servers had four cores each and 100,000 entries. Each run was `bench speed --uneven --warm-up 7 --seconds 4`,
and then `bench revert --seconds 6 --reads 10000` on the same lab. No answer was wrong. The first pair waited for the host's processors.

| | 0.5.0 | With layers and history |
|---|---|---|
| Searches, thousands a second | 153, 208, 211 | 125, 190, 198 |
| Sign-ins, thousands a second | 51, 63, 77 | 65, 63, 66 |
| Writes, thousands a second | 16.2, 18.1, 19.1 | 15.7, 19.1, 18.5 |
| From the revert to a saved write, s | 1.62, 1.60, 1.04 | 1.74, 1.85, 1.94 |

Writes are level again. Searches are about a tenth slower, and this short revert is slower too. Neither was traced.
Before the changes above, at `0e2370c7`, writes were 14.9, 15.8 and 16.9 against 19.1, 19.9 and 19.7, and sign-ins 58, 63 and 59 against 69, 76 and 74.
Write p99 at 3,000 a second was then 7.6, 10.2 and 8.4 ms against 6.3, 6.0 and 5.8.

## A second look

Flat out, a write cost the three servers 350 µs on busy cores. No method is over 5% of that. By thread: LDAP 25%, replica 15, apply 14, peer 11, merging and flushing layers 10, history 8, journal 6.
At 3,000 writes a second, the replica, peer and journal threads are 55%, mostly in wake-ups and system calls: a write is handed between threads 19 times before its answer.
A server then allocates about 200 MB a second, and stops for 6 to 7 ms every 1.3 s. Three such servers are stopped for over 1% of the time, so the collector sets the p99.

| Tried | Finding |
|---|---|
| No removal of `ratchetLockoutEnd;binary` in every reset | Kept. No client can write that attribute in either encoding. It was one of six edits, and stayed in the entry for good. Not timed apart. |
| A table of attribute names, and larger first buffers, for folding a cached record | 3,608 ns became 3,694, and 7.8 kB of garbage 6.3. Taken out. |
| Splicing a cached record's bytes | Not built. The fold is 4% of a write, and this would be a second copy of the conflict rules. |

## A third look, with switches in a running lab

Runs differ by more than most changes gain. So a throw-away build changed its switches every second, and counted each second's writes. Three servers had four cores each.

Flat out, a write costs the three 145 to 250 µs, as the host's other load varies. Twelve cores would allow 48,000 to 83,000 a second. The servers used 2.0 to 2.8 cores each, and no thread was saturated.
Of a write's 24 ms, 6 went to applying and 10 to the site's round. At 3,000 a second, the replica, peer and journal threads were 63% of the CPU, mostly in wake-ups and system calls.

| Medians of 3 to 5 seconds | 1,024 clients, a second | 192 clients | At 3,000 a second: p50 / p99 in the server, ms |
|---|---|---|---|
| As it is | 39,500 | 27,900 | 2.1 / 7.2 |
| Applies of 64 changes, eight at a time | 36,900 | 26,700 | 2.1 / 8.5 |
| The same, turns of 32 events, and eight unconfirmed rounds | 40,100 | 27,600 | 1.8 / 7.0 |
| One unconfirmed round | 37,600 | 26,300 | 2.5 / 5.7 |
| The replica's thread spins for 100 µs before it sleeps | 39,300 | 26,000 | 2.0 / 11.3 |

We had guessed that all clients move as one batch, which smaller steps would break up. No rate or p99 is outside the spread of the first row, so nothing was kept.

| Mean writes a second and standard error, about 25 seconds each | As it is | No authors, old values or history | Shared strings for attribute names |
|---|---|---|---|
| First run | 34,100 ± 600 | 36,600 ± 800 | 34,800 ± 600 |
| Second | 48,100 ± 800 | 50,600 ± 1,000 | 46,600 ± 900 |

The history's compactions run on through the seconds without it, so this understates its cost.

**One client.** `ldapadd` of 1,000 entries ran four times, by turns with 0.5.0, both with start-up caches. The first files were level. The other three took, in ms an add:

| | Today | 0.5.0 |
|---|---|---|
| Three servers | 4.6, 6.0, 6.0 | 3.6, 3.8, 4.5 |
| Two sites of two | 4.8, 4.1, 4.0 | 4.1, 3.9, 2.8 |

That loss was not traced.
