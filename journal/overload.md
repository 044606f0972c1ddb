# What an overloaded server refuses

## The problem
A server that got more searches than it could answer queued them until its clients gave up. It then worked for nobody, and no client was told to go elsewhere.

## Telling overload from the rest
| Sign | Why not |
|---|---|
| A request has waited long | So has every request after a pause, a wait for the lease, or on a starved host. Those clients want their answers. |
| Waits have stayed long for a while, as in CoDel | A starved host with ten clients looks the same. |
| A connection's own queue is full | That is any batch job which pipelines, and TCP already holds it back. |
| **The whole queue has stayed long while the server kept taking from it** | Chosen. |

The queue is spread over connections and the disk pool, and is not counted. Each search adds its wait as it leaves, and by Little's law the sum over a window gives the mean length. A search that did not wait costs nothing.
Over 2,048 in four windows of 250 ms in a row is overload. A pause ends all its waits in one or two windows.

## What is refused
Searches that have waited over 250 ms. Refusing new ones at once would give a shorter tail, but over half of a search's cost is the `send`, so clients that try again would use up the cores on refusals.
Waiting paces them, and lets a pipelining connection's refusals leave in one write. A bind follows a search that was already paid for, a page follows earlier pages, and writes have the replica's own limit.

## Measured
One core, 100,000 entries, `cache-size = 32M`, and 128 connections that sent five times the rate which 64 had just reached one at a time. Figures are from the last 3 s of 7, in three runs, on a host with a load of about 200. No answer was wrong.

| | 0.5.0 | Now |
|---|---|---|
| Rate one at a time, thousands a second | 13, 21, 19 | 11, 24, 22 |
| Answered under the flood | 32, 31, 34 | 30, 25, 42 |
| Busy | 0 | 27, 89, 57 |
| p99 of the answered, s | 4.5, 4.8, 4.8, and growing | 0.4, 1.1, 1.0 |
| A mate's write before the flood, ms | 6.6, 8.8, 5.0 | 7.1, 6.7, 7.0 |
| The same during it | 8.2, 6.4, 11.4 | 9.0, 10.8, 5.7 |

A flood is answered faster than single searches, because answers share their writes. What is over 250 ms in the tail is time in the socket, where the server cannot see it.

## What is left
- The mates gained nothing that these runs can show. Lowering the priority of the network threads under overload was not built: on shared cores the server would starve itself.
- Cached searches that come one at a time on each connection are never refused, since an answer costs little more than a refusal.

## Before a slow disk
With 3,000 reads a second from the disk (`bench/serving disk-bound`, one run), a server answered 2,405 lookups a second flat out, and 2,175 under five times that.
But it took 4 s to begin refusing. Each wait had counted for at most 1 s, so a server that takes under 2,048 reads a second from its queue could never have been overloaded. The cap is now 10 s.

## Measured again, and the mates
The flooded server had two cores, and each mate one. Bound by its cores, it answered 32,000 to 47,000 lookups a second in eight floods, against 21,000 to 30,000 one at a time.

But its mates' writes were not left alone. They wait until it shows them, and its replication threads queued for a core behind the network threads.
Those threads now go to nice -5 while the server is overloaded. That is the reverse of lowering the network threads, and cannot starve the server on shared cores. The two took turns in one process:

| A mate's write p99, ms | Before the flood | During it |
|---|---|---|
| Equal priority | 9; 10; 8 | 55; 18; 33 |
| **Replication first** | 22; 11; 12 | 21; 18; 18 |

The flood's answers were no fewer for it.

We first raised them for good, and that was wrong. Switching every 2 s in an ordinary shift change, on three cores a server, the median second's sign-in p99 was 13.1 ms with it and 9.4 without. Writes had 24 either way.
In a cold process [it does more harm](warm-up.md#who-waits-for-a-core).

Before the slow disk, three runs kept 75, 79 and 92% of 1,910 to 1,950 lookups a second. In the third we counted each thread's reads. The disk gave its 3,000 a second throughout.
What the lookups lacked went to folding the mate's writes, a third of the reads in one spell of 2 s, and to the background comparison. The rate that they are compared with is taken before any write.
Putting folding off under overload would gain that for some seconds, and then cost every lookup more layers. It was not built.
