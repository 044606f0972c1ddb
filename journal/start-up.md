# From process start to a saved write

**Problem.** The main number is the time from a revert until that server saves a write again. The first working version
(2bcc2fa) took 2.6 to 2.8 s with 1M entries and 180,000 changes to fetch, and 1.1 s for a plain restart. The log's own
times, and the JVM's class-initialisation log by thread, split the 2.8 s like this:

| Until | s | What went on |
|---|---|---|
| the replica exists | 0.7 | JVM, class loading, TLS, RocksDB, the address check |
| the gate opens | 1.8 | 0.6 pulling, and applying throughout |
| the first bind is answered | 0.25 | one Argon2id check in a cold JVM |
| the write is saved | 0.06 | a pool claim, and cold code |

Unless marked, figures are from one server pinned to 4 cores of a shared 32-core guest whose load was 25 to 120, with
variants run alternately and the first write made by a raw LDAP client. Gaps under 20% are noise.

[The cold replay](cold-replay.md) continues this.

## What was tried

| Change | Before | After | Kept |
|---|---|---|---|
| Ahead-of-time cache (JEP 483, 515), trained on a real revert and shift change: until the replica exists | 0.64-0.71 | 0.35-0.70, mostly 0.36 | yes |
| The same: first bind | 0.25 | 0.12-0.15 | |
| Native libraries loaded side by side from the first line of `serve`, and Argon2 linked at the gate: revert with nothing to fetch | 0.76, 0.75, 0.68 | 0.84, 0.73, 0.68 | yes, see below |
| The LDAP key read without Netty's PEM reader, and kept in JKS, not PKCS#12: the same revert | 0.65, 0.61, 0.62 | 0.59, 0.53, 0.53 | yes |
| The JDK's TLS classes initialised beside BoringSSL's, no certificate compression between peers | 0.80, 0.70, 0.80 | 0.79, 0.71, 0.75 | yes, though within noise |
| No relocation of the cache (`ArchiveRelocationMode=0`): JVM floor | 0.141 | 0.167 | no |
| ParallelGC: 180,000 behind | 2.11 | 2.11 | no |
| C1 only: the same | 2.11 s, 7.2 s of CPU | 2.11 s, 4.8 s of CPU | only in crowded labs |

The third row gained nothing at first, and the thread log showed why: the gate was ready at 0.62 s and then waited for
the LDAP listener. Because Bouncy Castle is on the class path for `init`, Netty set up its whole provider to read one
key, and then ran PKCS#12's key derivation on a store that never leaves memory: half a second of CPU. We had taken the
listener for off the critical path because it is built in parallel.

The cache costs 51 MB and about 20 s of each build. It is valid only with compressed pointers, so the default heap is
held under 32 GB. A JVM that only loads it and exits takes 0.14 s, which is the floor.

## JIT and heap flags

Half the CPU of a cold catch-up is the compilers' (3.2 s C2 and 0.7 s C1, of 8.9). On an idle 32-core machine, at
c6774dc, 180,000 behind under 3,000 writes/s and 40,000 reads/s, two runs each:

| Flags | Revert to saved write, s | Sign-in p99 in the worst 5 s, ms |
|---|---|---|
| Default | 2.57, 2.70 | 11, 12 |
| Larger young generation, C2's thresholds tripled | 2.26, 2.80 | 74, 16 |
| Larger young generation, huge pages, one C2 thread | 1.70, 2.37 | 22, 14 |

Holding C2 back moves the cost from the catch-up to the first seconds of serving, where clients pay it. Two runs each
are too few to choose by, and a later attempt on the shared machine ranged from 1.9 to 4.7 s within one variant.

## One path, in one process

A token change could end the process and leave the rest to systemd. Closing and reopening inside the process keeps the
compiled code: a saved write follows a live token change after 0.28 s (5,000 entries), against 0.7 s for a new process at the same load.
It also means that a full disk, a swapped directory and a re-seed all use the code that every start uses. The price is
that closing must be complete, and must write nothing. The first such run took 1.5 s, as the store had not flushed
180,000 changes and replayed them: the store's flush interval is part of this number.

## A wrong guess about write latency

We suspected the journal's zero fill, since the sync after it must commit a new file size. Timing every sync at 3,000
writes/s acquitted it: 168 such syncs (median 1.1 ms) made 71 ms of the 11,400 ms spent in syncs over 3 ms; the 215,000
ordinary ones (median 0.3 ms) made the rest. So no spare, pre-filled segment was built. On the idle machine, with a p99 of
6.1 to 7.6 ms, a server spent about 1.3% of the time in syncs over 2.5 ms, 0.5% in such applies, and under 0.3% in such
turns of the replica's thread. Three servers on one virtual disk share its flushes, so the tail is mostly that disk's.

## The cold path again

A revert with nothing to fetch, 1M entries, medians of seven alternating starts, in ms:

| | Until the replica exists | Gate | First bind | First write | In all (range) | CPU |
|---|---|---|---|---|---|---|
| 00a0859, 4 cores | 400 | 58 | 94 | 25 | 588 (541-651) | 1,560 |
| Now | 401 | 41 | 54 | 25 | 515 (435-585) | 1,420 |
| 00a0859, 2 cores | 628 | 88 | 160 | 24 | 900 (782-1,236) | 1,570 |
| Now | 586 | 70 | 98 | 30 | 786 (599-938) | 1,350 |

The class-initialisation log by thread and a profile found work that no one needed. RocksDB ran `ldd` to look for musl. The
LDAP listener parsed every root certificate of the system, though it asks no client for one (46 ms). Netty looked for three
logging libraries. The first bind built its cache and the SDK's message bundle while the client waited, and those now load
from the first line of `serve`. So do the proxy classes for Netty's annotations, which held up the peer port for 30 ms.

The first column did not move on four cores: work moved into it as fast as work left it, and from 200 ms on the cores are
full. What remains of it, in order: 70 ms of shell and JVM, 65 ms in which the JVM links the cache's classes, 45 ms in which
every thread waits while one reads the index of a jar of 15,700 entries in the interpreter, 105 ms of Netty's and the JDK's
TLS set-up, and 60 ms for the first handshake, which is the check of the server's own address. The compilers take about 40% of
the CPU. Turning off the replay of the cache's profiles gave 679 against 728 ms, and C1 alone 636, both within the noise of
that hour, and either would slow the catch-up that follows. Taking Bouncy Castle's provider out of the jar might save 20 ms,
but Netty needs it to read some keys for the console.

`lab up` on an existing lab also waited for every server to hold a pool of IDs. A server that has restarted several times
in a row claims one only on demand, so that wait could run its full 15 s. It now applies to a new lab only.
