# Warming the code at the gate

**Status:** partly replaced by [A port that opens warm](a-warm-port.md).

## The problem
A server that has just passed its gate [runs interpreted](first-seconds.md), and its first clients waited for seconds. About 3,700 methods need compiling.
Real requests from outside cured that in a prototype, together with four compiler flags. A built-in cure must write nothing, show nothing, and not delay the gate.

## What the requests run against
| Option | Verdict |
|---|---|
| The server's own store, with a replica that refuses every write | Not built. No password is known, so a sign-in and all that follows it would stay cold, unless the code had a back door. A mistake there could show stale entries. |
| **A scratch store of 20 entries, with a front end, a writer and an audit log of its own** | Every request succeeds, StartTLS and writes included. The package is given neither the store nor the replica, so it is safe by construction. |

The client uses Netty and requests that are encoded once. A client library would put its own methods, and the JDK's TLS, into the same compiler's queue.

## When
It starts 0.7 s after the process, if the gate is still shut and nearly two cores are idle. It pauses when they are taken, and ends when the gate opens, or after 600 connections.
A low priority would not do: the work that matters is the quick compiler's, which the replay shares. The process's own CPU time would not do either, since thirty starved clones would all take their host for idle.

## Measured
One of three servers was reverted, with 100,000 entries and a start-up cache. The others were paused for 5 s to hold its gate. Then 384 connections signed in flat out, without TLS.
The host's load was 80 to 120, so the check for idle cores was switched off. Three runs each, in turn:

| In the first second | Sign-ins, thousands | p99, ms |
|---|---|---|
| Neither | 3.3, 3.3, 5.7 | 345, 252, 286 |
| The flags alone | 9.0, 2.3, 6.4 | 196, 568, 416 |
| **The warm-up alone** | 23.5, 8.5, 11.0 | **53, 112, 105** |
| Both | 6.0, 7.6, 16.1 | 144, 119, 99 |
| The warm-up alone, in its next second | 19.5, 12.7, 12.7 | 56, 82, 77 |

With nothing to wait for, five runs each:

| | From the start to a saved write, s | CPU, s |
|---|---|---|
| Neither | 0.95 (0.90 to 1.32) | 1.7 |
| The warm-up, as shipped | 1.02 (0.89 to 1.31) | 1.7 |
| The flags | 1.37 (1.15 to 1.51) | 2.4 |

The flags are `-XX:CICompilerCount=9 -XX:-UseDynamicNumberOfCompilerThreads -XX:Tier0InvokeNotifyFreqLog=6 -XX:Tier3LoadFeedback=1000`. They add 0.4 s to every revert, so they were not taken.
The prototype needed them because its requests lasted only 2 s.

## What it does not do
- A gate that opens within a second, or a catch-up that fills the cores, leaves the code as cold as before. The balancer's slow start still covers that.
- Replication's own path for a client's write stays cold, and so does most of a read from the disk.
- A long catch-up beside a running warm-up was not timed, nor were the first seconds over TLS.

## Past the gate
On a quiet machine the storm after a quick revert had become worse than 0.5.0's: a p99 of 1.2 to 2.4 s against 0.8 to 1.3, and still 1 s in its last second against 18 ms or less.
A warm server has 0.1 s. Each thread's CPU time showed two that had no need to run. The disk pool, which was used for the first 5 s of every run, took 2 s, and the cache warmer 1.5.

The worst second's sign-in p99 in ms, with 1M entries on four cores of a busy host, and no writes. The variants took turns. Only large differences count.

| | Three runs |
|---|---|
| As it was | 3,015; 1,565; 2,130 |
| No pool until the disk is met | 1,581; 1,597; 1,106 |
| That, and no warmer | 1,933; 1,573; 975 |
| Those, and the optimising compiler stays on spare time | 967; 1,614; 1,573 |
| Those three, and six compiler threads | 1,573; 1,212; 1,311 |
| Those three, and `Tier0InvokeNotifyFreqLog=7` | 2,359; 2,146; 1,548 |
| **Those three, and `Tier3LoadFeedback=1000`** | 1,245; 1,163; 1,171 |
| All of them | 1,360; 1,409; 1,663 |

As shipped, the warmer runs but stays on spare time for 3 s. Two later runs of that build, on a busier host, gave 1,925 and 2,540.
No setting comes near a warm server, since the quick compiler alone needs 1.2 s. So the clients must come later. The warm-up now goes on after the gate where the site can spare the server, and `/ready` waits for it.
A storm that came once `/ready` had passed had 326 ms, against 191 to 241 on a warm server (one run). After a gate of 8 s it had 500 and 1,139.

The warm-up also begins at 2 s instead of 0.7, so that it never shares the cores with a quick revert.

**What it costs in availability.** A balancer leaves a working server out for up to 8 s. If its mates fail in that time, the recipe's second backend uses it all the same.

**The start-up cache's training** had offered a cold server 20,000 reads a second on 1,500 connections. On four cores that collapsed, and its TLS clients never got in. It now runs flat out on a few sessions. Its own gain was not measured.

**A wrong measurement.** A first client, in C on OpenSSL, took so long over its handshakes that the server's threads idled half of the time. Always run the warm case too.

## One connection a turn
On the quiet machine the storm was still worse than 0.5.0's. In its last second the p99 was 2,376, 1,384 and 1,417 ms, against 295, 12 and 107.
We then reverted one server again and again, on four cores of its own in a busy host. At that rate only a few runs were bad, and the slow-request log explained one of them.
A StartTLS had waited 1,876 ms in `network_queue`, while no search had waited over 125.

**Netty accepted one connection in each turn of its thread**, and a cold, busy thread's turn takes tens of milliseconds. So connections waited in the kernel's backlog, and the sessions that needed them did nothing.
0.5.0 has the same fault. It probably suffers less because its first reads go to the disk pool, which keeps its turns short. A turn now accepts up to 64.

**A read that waited 2 ms for a batch of changes was taken for one that had met a large record.** Every cache miss then went to the disk pool for 5 s.
In 5 of 27 runs the pool took 1.5 to 2.9 s of the first 10 s of CPU time. We did not log the reason in those five. Since the two cases are told apart, it has not happened in 11 runs.

| The variants took turns | Sign-in p99, ms | The slowest StartTLS, ms |
|---|---|---|
| Neither fix | 565; 843; 1,179 | 720; 528; 832 |
| 64 connections a turn | 483; 942; 622 | 124; 140; 220 |
| **Both** | 423; 770; 491 | 144; 136; not logged |

| Beside 0.5.0, two runs at a turn | Sign-in p99, ms | In the fourth second |
|---|---|---|
| 0.5.0 | 671; 917; 884; 651; 552; 366 | 8 to 36 |
| **Both fixes** | 557; 720; 577; 610; 415; 491 | 6 to 29 |

A warm server had 100 to 140 ms. These runs were not on the machine that showed the regression.

Other suspects, with one to four runs each:
- **The warm-up** took next to no CPU time during a storm, since it never found idle cores.
- **Flushes, merges and history** took up to 0.5 s of those 10.
- **Leases.** The server is often named late at first. On cores of its own, its slowest requests waited about 50 ms for `lease`.
- **The cache warmer** takes up to 2.6 s, but without it the storm was no better.
- **Letting the optimising compiler and the warmer out at once**, and not after 3 s, lost. At 9,000 reads a second the median sign-in took 548 and 1,294 ms, against 3 and 12.

## Who waits for a core
On the quiet machine the storm's p99 was 578 to 4,489 ms, against 0.5.0's 684 to 1,909. Our own machine has faster cores, and gave 368 to 509. So we doubled the rate to 10,000 reads a second.
One server was reverted again and again on four cores of its own, and the variants took turns. The machine's other cores were full, and one variant's runs differ by a factor of two or three.

**The roofline.** A start and its storm have about 5,600 methods compiled, which takes the quick compiler 1.2 s. In a profile of the storm's first half second, 38% of the network threads' time was interpreted,
15% the kernel's and 10% the handshakes' cryptography. Only 40 classes came from outside the start-up cache, and no pause was over 21 ms. So neither TLS, training nor the collector is the limit.
A port that opens 0.8 s after the process has begun cannot have its code compiled, and Java 25's start-up cache holds none.

Two things made it worse than that.
- [The cache warmer held a lock while it had no core](bugs/idle-thread-held-the-caches-lock.md).
- The quick compiler waited for a core two fifths of the time, behind the very threads whose code it had to compile.

| Sign-in p99 in ms, four runs each | |
|---|---|
| As it was | 1,007; 1,187; 1,146; 815 |
| The warmer takes no lock | 856; 606; 1,073; 757 |
| That, and it waits for idle cores (not kept) | 876; 851; 892; 1,261 |
| Those, and the quick compiler at nice -10 | 548; 403; 663; 585 |
| The same, with six compiler threads | 581; 679; 593; 557 |
| The same as the fourth, compiling after 128 calls and not 512 | 954; 1,064; 761; 1,138 |
| The compiler and replication's threads at nice -7 | 573; 1,236; 1,294; 1,163 |

In an earlier sitting, where the old build had 876, 724 and 765, two network threads instead of four gave 464, 897 and 1,523. Network threads at nice 8, which would need no privilege, gave 655, 786 and 1,023.

The compiler now goes to nice -5, and only once the gate has opened or 2.5 s have passed, so a quick start shares its cores as before. The service's `LimitNICE` allows that. Without the limit, nothing is raised.

| Six runs each | Median | Range |
|---|---|---|
| As it was | 753 | 413 to 1,474 |
| **As shipped** | 456 | 296 to 933 |
| With six compiler threads | 663 | 536 to 802 |
| Compiling after 1,024 calls | 479 | 423 to 700 |
| `C1MaxInlineLevel=2` | 447 | 344 to 557 |
| The heap on small pages | 784 | 323 to 1,122 |

**After a long gate the target is near.** With the gate held for 6 s, and 5,000 reads a second, three runs gave 204, 216 and 198 ms, and two more under a profiler or a log 317 and 294.
The warm server had 215 in its one run. The generator had only two cores, and that figure is mostly its own.

**At the benchmark's own rate**, eight alternating pairs gave a median of 361 ms (215 to 585) against the old build's 520 (232 to 1,032). On two cores, five pairs gave 1,286 against 1,810.
No run here took 4 s, so the lock is the likely cause of those, and not a proven one. From the start to a saved write, the two sittings' medians were 1.12 s against 0.91, and 1.75 against 1.98. The builds differed in other changes too.
