# Background work on Linux's idle policy

**Problem.** A server that had just been reverted queued reads for seconds, and `background-work.md` had already put the compiler,
compaction and cache warming on nice 10. The threads' scheduler statistics showed why that was not enough. While reads queued for 7 s, the
four network threads ran for 2.1 cores and waited, runnable, for 1.8, and the nice threads still got a whole core. Linux wakes a thread on a
free core if there is one and otherwise where it last ran. With two compilers and a warmer no core is ever free, so network threads pile up
on some cores while a nice thread has another to itself. Weights only divide one core.

**Method.** Restart one server (1M entries, 4 pinned cores, a busy shared machine), and raise the shift change's load from nothing to 20,000 reads
and 1,000 writes a second over 7 s, from a generator that is already warm. One run each, in this order; the machine's load rose from 21 to 67 meanwhile.

| First 2.5 s; next 2.5 s | Network threads' waiting, cores | Sign-in p99 in seconds 2 to 4, ms |
|---|---|---|
| Nice 10 for all three (00a0859) | 0.90; 1.06 | 28, 23, 10 |
| Warming idle | 0.80; 0.57 | 10, 6, 6 |
| The same, with short slices for the foreground | 1.00; 0.87 | 22, 27, 12 |
| The same, with each network thread pinned to a core | 0.85; 0.97 | 24, 31, 86 |
| Short slices, and all three idle | 0.28; 0.27 | 9, 6, 3 |
| Short slices, warming idle, the compiler at nice 0 | 0.95; 0.86 | 21, 15, 9 |
| Short slices, and two warmers at nice 10 | 1.34; 2.04 | 53, 73, 24 |

The waiting time is the figure to trust. A core that runs only a `SCHED_IDLE` thread counts as free, so placement works again. Chosen: all three
idle, with no slices and no pinning (3818a19).

**The price, and how it is paid.**
- An idle thread starves on a saturated server, and a cold server stays saturated until its code is compiled. So a thread that was runnable at two
  looks half a second apart and got under a tenth of a core is let out for the next half second. Leaving the policy needs root or a nice limit.
  A throw-away thread tries it first; without the right, everything stays at nice 10.
- An idle thread must not hold a lock that writes need. The warmer spent half its time inside a cache shard's lock, copying and taking page faults. That lock is
  now two: the copy happens under one that nobody waits for, and the one that writes take covers a few stores. Tidying and index building hold the store's
  write lock or feed its thread, so they are not idle.
- Threads inherit the policy, and the optimising compiler starts the other compiler's threads. Unranked threads are therefore put back.

**What it gave.** Three alternating runs of the same ramp, worst 5 s: 53, 35 and 88 ms against 79, 101 and 57. That is within the machine's noise; four later runs, in
calmer minutes, gave 12 to 28. Two seconds stand out in every run: the first (interpreted code and the first Argon2 check, 20-50 ms) and the fifth, when the first
round of tidying starts (not shown to be the cause). On an idle machine, 15 reverts in a row under 60,000 reads and 3,000 writes a second gave per-second p99s of 4 to 29 ms, with four seconds
of 40 to 126. There the variants could not be told apart, nice 10 among them, because all improved as the run went on; and the generator had been changed to spread a dead server's
sessions, which is easier than the real trial.

**Wrong guesses, each one run of the ramp.** The first four were at 50,000 reads a second, where the worst 5 s ranged from 142 to 1,245 ms without them.

| Guess | Result |
|---|---|
| Train the start-up cache for 12 s instead of 2 | 1,245 ms against 260 |
| Compile trained methods as their classes load (`AOTCompileEagerly`) | 3,949 ms |
| Skip the first compiler for them (`SkipTier2IfPossible`) | 7,569 ms: they are interpreted while they wait |
| The first compiler alone | 1,638 ms |
| No speculative pruning (`PerMethodTrapLimit=0`), against deoptimisation when sessions first move | 17 and 28 ms against 24 and 23, for about twice the compiler's time |

A session's own token also cost a wait that nobody had meant. The token carries the USN of a batch that may still be being written, and the check asked the replica's
thread, which hears of the batch a turn after the store has it. On a cold server 6% of the time spent starting requests was for ones that had gone that way round. The check now asks the store too (dd2f929).

**The real trial**, one run each at 4996d82, three servers on 4 reserved cores each of the busy machine, about 165,000 changes behind, failover not spread:

| Reads a second | Sign-in p99 in the worst 5 s, ms | Failed sign-ins |
|---|---|---|
| 60,000 | 33.5 | 0 |
| 201,000 | 191 | 0 |

The target of 10 ms is missed. At 60,000 the generator ran out of free sessions for up to 80 ms, which points at one stall and not at a slow server; where it
was is not known. The earlier collapse at 201,000 was partly the generator's: its busy sessions never moved back to the reverted server (3a255e2).
