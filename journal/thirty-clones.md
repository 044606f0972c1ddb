# What thirty clones cost everyone else

**Status:** partly replaced by [Catching up by mounting a peer's layers](mounting-layers.md).

## Problem

Two misses had no cause. Among 320 servers under reverts, the worst WAN link carried each change 1.30 times. And with 30 clones on one
machine, the sources' p99 rose three to eight times, which we could blame on the shared cores but not prove.

We gave each process a machine: 20 servers in 5 sites, 40 ms apart, at 3,000 writes and 20,000 reads a second, and 30 clones that start together in a site
of four. All had 4 cores, and their traffic went through user-space tunnels. Every row below is one run. The same image was used
throughout, so the backlog grows from row to row.

## The WAN: following the voters

`count-traffic --links` showed traffic between sites that the tree does not join, and all of it touched the clones' site: about 4,000 changes from each
voter to each clone, and 1,500 to 2,000 back. That is over a second of all writes. [Following the voters](gate-round-trips.md) at the gate saves WAN round trips,
and lasted until the first pool or for a second. The simulator gives a server no CPU time, so there it had lasted 150 ms. A real server is still applying
its backlog, gets no pool until it serves, and follows for the whole second.

| | Changes beyond one copy for each site | For each clone |
|---|---|---|
| Follow until the first pool (0.2.0) | 704,000; 706,000 | 23,500 |
| Until the claim's first round has its majority | 552,000 | 18,400 |
| And only once under 10,000 changes are left to apply (kept) | 314,000; 240,000; 228,000 | 7,600 to 10,500 |

The first cure took a simulated case with slow stores from 1.73 crossings to 1.18 (`WanTest`), and we expected the same on real machines. It gave a
fifth: a server that is applying flat out is also slow to send its list and claim, so the first round itself took most of the second. But such a server
gains nothing from saved round trips, since applying outlasts them. Hence the second rule.

What remains is each question's own pull. A voter sends what the asker lacked when it asked, and the tree is delivering the same changes. An answer could
instead be "my vector now covers the voter's heads, by any path". That changes what an answer is, which the safety argument rests on, and
it would save little: the heads of 320 servers are as many bytes as the hundred or so changes that they would replace. Not built.

## The sources' p99: the window, not the rate

Stamping each write's stages on the sources put most slow ones in the wait for a witness, while syncs and the replica's turns stayed short, and a source
used 1.2 of its 4 cores.

| A source's limits | Backlog | Write p99 before; in the worst 5 s, ms | Last clone serves, s |
|---|---|---|---|
| 2 slots, 128 MB/s, 2 MB in flight for each (0.2.0) | 1.05M | about 14; 46 | 14 |
| The same | 1.95M | about 18; 53 | 20 |
| 40 MB/s | 2.2M | about 22; 47 | about 30 |
| 256 kB in flight (kept) | 2.35M | about 18; 29 | 25 |

The first guess was the rate, and a third of it only made the harm last longer. A window of 2 MB is sized for 40 ms. Inside a site, what the path cannot carry at once
sits in a queue that confirmations share. The smaller window applies only to a serving source in the puller's own site, so clones still pass a backlog among themselves at
full speed. It slowed the first clones, which pull from the sources, by about a quarter for each change, and the last ones hardly at all.

Two more runs, with one slot and with 40 MB/s, were void: by mistake the sources had restarted under new addresses, so they counted as young clones and took the other
clones as witnesses.

## With both cures

Among 320 servers, under the same reverts, clones and kills that had given 1.30, the worst link carried each change 1.03 times. With 30 clones in one minute it is still 1.7.

In the last clone trial, one of the site's two load machines saw write p99 go from 12 to 21 ms, and the other from 17 to 57. The second also ran the probe, whose thirty cold
TLS clients made its generator lag by 16 ms. In the runs above the probe had another machine. We should have kept it so.

## What it says of the steady tail

Without clones, these 20 servers had a sign-in p99 of 9 to 11 ms in most seconds, and a write p99 of 9 to 12. A bare TCP round trip had a median of 1.4 ms and a p99 of 3.8, and a
sign-in is three of them. So on this network the server adds about 1 ms to the median, and the 10 ms target is about the floor.

Among 320 three-core servers the round trip's p99 was 5.2 ms, and a sign-in's 16.5. The trial before had given 34 ms, and 54 in its worst 5 s. Since then the servers had stopped sharing machines,
and the load had twice the machines. We also found the generator stalling for 130 to 200 ms in all processes at once, about 40 s into a run. We first suspected its name
lookups, which are cached for 30 s. It was ZGC committing memory: a heap that was touched beforehand, G1, and no collector at all each had no stall. So most of the gain from 54 to 18 ms is a better trial, not a better server.

## With packed blocks, on thirty machines

Each clone had its own 4-core machine, capped at 1 Gbit/s and 250 MiB/s, with 1M entries and a cold cache. All thirty started in the same second.

| Changes behind | First, median and last saved add, s | A clone's CPU, s |
|---|---|---|
| 1.04M, before [steady witnesses](minute-behind.md#the-demos-clones) and cheaper rounds | 5.7, 9.7, 14.7 | 15 to 34 |
| 1.03M | 5.4, 9.0, 12.4 | 16 to 33 |
| 1.17M | 7.3, 9.6, 12.6 | 21 to 35 |

The target of 6 s is missed. In the first run every clone was pulling within 1 to 3.8 s, and their cores were the limit.

These runs say nothing of the sources' p99. In the last two, the load was already 15 s behind before any clone started: connections timed out, and 39,000 reads gave up waiting for a session.
No write failed and no answer was wrong. The sources had been idle and cold, and 2,048 TLS sessions opened at once, but we did not establish that as the cause. A backlog of 43M was not tried.

## Why the last of 23 clones took 36 s

With layers, 23 clones were 10.9M changes behind, and each shared four cores with a loaded server. All served within 15 s of their start, but the three slowest saved their first add after 23, 25 and 36 s.

We first suspected that their claims of ID pools collide, or queue behind changes of witnesses and members. They do not. By the logs, every clone had its pool 0.1 to 2.8 s after it opened, and the slowest clone after 0.6 s.
In the simulator, 30 clones of five members whose syncs took 50 ms all had theirs within one sync (`PoolHistoriesTest`).

The time went on leases. A clone is left out of the site's rounds at first, so each request waits until the clone shows all that its site had when the request came. The probe's bind and add each wait for that, and after 2 s the answer is busy and the probe begins again.
The slowest clone's binds got that answer for about 10 s. The hypervisor took 16% of its machine's time, and 41% at the peak, against a median of 4%. The member beside it waited 1,049 s for leases in all, against a median of 11.

The simulator gives the same picture if one of 30 clones applies slowly. Here seven members took 200 writes a second, and the clone's store had a quarter of its speed for 2 s.

| The clone applies, a second | Its reads |
|---|---|
| 100,000 | 5 ms at most |
| 400 | Up to 2 s, and prompt again 2.5 s after the slow spell |
| 220 | Still busy 7 s after it |
| 190 | Busy, and ever further behind |

So a clone's first write waits for its lag divided by its spare speed. Nothing was changed. An earlier answer would be stale, a later opening would save no write sooner, and a site that waited for the clone would go at its pace.
