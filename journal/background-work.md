# What lookups queue behind

**Problem.** The target is a lookup p99 of 2 ms at half load beside 3,000 writes/s. Runs gave anything from 5 ms to 6 s, and a server that
had just started queued reads for seconds. The first guess was the collector. It was wrong: young pauses were 3-7 ms, once in 1.2 s.

The threads' scheduler statistics showed the cause. In a bad run the four network threads ran for 1.4-1.7 cores and waited, runnable, for
2.3-2.5. The optimising compiler took 1.0-1.3 cores, compaction up to 0.7 and cache warming 0.4. A connection stays on its thread, so a thread
that shares its core equally is already at its limit at half load.

**Tried.** A restart straight into `bench shift`, 1M entries, 4 cores, 1,500 writes/s. The machine was so busy that everything cost about three
times what it does on a quiet one, so only the order means much. Every run of each variant is listed.

| Lookup p99, s | 15,000 reads/s | 40,000 reads/s | Compiler CPU, s |
|---|---|---|---|
| Defaults | 3.1; 4.5 | 8.6; 10.9; 11.1; 11.4 | 11-13 |
| Bulk threads at nice 10 | 1.2 | 4.8; 8.3; 9.8 | 13-17 |
| Less inlining | 3.7 | | 6 |
| Both (chosen) | 0.16; 0.31; 2.3 | 5.3; 6.0; 6.3 | 6-7 |
| Both, the compiler left at nice 0 | 2.6 | | 7 |
| Both, with huge pages | 1.2 | | 6 |
| Still less inlining, and nice 10 | 1.1 | | 6 |
| C1 alone, and nice 10 | 2.3 | 2.8 | 0.7 |

Less inlining showed no cost above the noise once warm (187,000 searches/s against 200,000; 497,000 pipelined against 390,000), because a search
is mostly kernel time and cache misses. C1 alone gave 160,000 and 362,000, and would slow catch-up too. A shorter scheduler slice for the network
threads (`sched_setattr`) gave 7 and 692 ms against 25 and 28, which is no answer.

Nice 10 rather than 19 or idle, so that a server under full load still compacts. Lowering a priority needs no privilege.

**Still missed.** Warm, on the busy machine, the p99 was 14 and 16 ms (p50 0.4). Half the flat-out rate is not half the CPU: with smaller batches a lookup
costs about 30 µs instead of 21, and the write path takes 0.75 of a core, so the four cores are nearly 90% busy. Fewer hand-offs on the write path, or moving
connections off a thread that is waiting, are the next things to try.

`spare-time.md` continues this.
