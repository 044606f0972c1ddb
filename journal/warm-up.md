# Warming the code at the gate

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
