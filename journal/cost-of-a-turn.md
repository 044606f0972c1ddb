# What a turn of the core costs, and so a seed

## The problem

We wanted a million seeds, and had about 25 core-hours. That takes 11 seeds a second on each core. A search on 24 cores of a busy host had done 3.

## The roofline

A seed is about 28,000 turns in 15 simulated seconds. Over nine tenths of its thread's time is inside those turns, so the event queue and the checkers have little to give.
A turn takes about 6 µs, and walks some thirty parts of the core. No method has over 3% of a profile by itself. One seed in 500 has 8 to 40 servers, and one of 23 cost 50 times the mean.

Fewer turns would be other histories. A turn after each single message is also what finds most races. So we changed only what a turn costs.

## What was tried

Each row ran the same 150 seeds seven times on two quiet cores. The figures are the last three passes, in seeds for each CPU-second of the process. The rows ran side by side, once.

| | Seeds a second |
|---|---|
| G1, as it was | 5.6, 5.5, 5.2 |
| The parallel collector, 2 GB of young generation, compact headers and huge pages | 5.8, 5.2, 5.7 |
| **That, and less work in a turn** | 6.8, 6.0, 6.5 |
| That, with C2 alone, deeper inlining and more type profiles | 6.3, 6.1, 5.6 |

*Less work* is about twenty small changes, which were measured only together. Empty maps are not walked, a lease's quorum is counted without a set, and the voter sets and near sites are kept until they change.
A turn allocated 4.8 KB before them and 3.1 after. The digests of 450 seeds were the same before and after. A digest covers each turn's time, server, count of inputs and journal's end.

These lost or made no difference:

- **A young generation of 128 MB a thread.** A fifth of the time went to collections, because a seed's recorded inputs live as long as it does.
- **Less inlining,** to spare the instruction cache: 6.8 against 7.5 seeds for each second of a thread.
- **The collector,** which we had expected to be most of the gap. It gains nothing that these runs can show. Seeds now use the parallel one only so that the simulator has one set of flags.

Compiling is what a short search pays for. The first pass ran at 2 seeds a second, and the rate had not settled before the fourth. So a long search belongs in one process, which reports its progress.

## Large clusters

With 1,000 servers a turn finds nothing in the processor's caches, and takes ten times as long. The largest single cost, 6%, was each link's map from runs to boxed USNs.
`HighestUsns` keeps those in one array. Two seconds of load on 320 servers took 32.2 s of CPU with it, and 35.7 without, in one run side by side. Seeds gained nothing.
We wrote the table ourselves because its key is two longs, which maps of primitives do not take.

## A failure that looked like chance

`HealTest` had failed once, with a write of 189.321 ms where 100 is allowed, and passed in the next run. We looked for order that hangs on identity hashes, and found none that matters.
The two runs were of different commits. At 4f990972 it fails every time with the same figure, also when all identity hashes are made equal.

For a few commits, the pause between rounds had followed the wait for a round, in the form that 15817ec6 gave it. That idea was [withdrawn](rounds-when-processors-are-short.md) for its own reasons.
We infer that it was the cause, since the test passes just before that commit. With other seeds, the slowest write took 58 to 226 ms then, and takes 46 to 66 now.
