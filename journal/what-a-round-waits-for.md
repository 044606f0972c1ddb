# What a round waits for

**Status:** partly replaced by [Leases and WAN links on noisy hosts](leases-and-links-on-noisy-hosts.md).

## The problem

On [separate machines](where-the-time-goes.md), a write in a site of 23 took 39 to 42 ms, against a target of 21. Its round took 16 ms even on quiet hosts, and its p99 there was about 90.
The witness seemed to add 7 ms to the second site's 8. And the clients of a few noisy machines were the slowest 1% of the site.

## A site that shows it

`./ratchet simulate round` has 23 servers 6 ms from 3, with the trial's writes. A hop takes 1.5 ms, a sync 2.5 and an event 70 µs.
A quiet host stalls its server for 5% of the time, for 7 ms on average, and its store for as much again. Three hosts take 18, 25 and 40%. All servers also stop for a collector and wait for cores.
We fitted these to the machines' median, so the agreement proves nothing about each part. Its tail is shorter than theirs, and its noisy servers never run out of processor time.

| Median ms from the stamp, until | No stalls | Noisy, two seeds | The machines, from their stages' means |
|---|---|---|---|
| Half of the site has the write | 5.8 | 5.2, 5.1 | |
| The other site has it | 6.5 | 7.0, 6.6 | |
| The other site has synced it | 9.2 | 10.0, 9.5 | |
| The first server shows it | 16.9 | 17.9, 17.3 | The writer may show it after 17 |
| A quorum shows it | 18.2 | 20.2, 19.7 | |
| It is answered | 25.7 | 37.0, 38.1 | 38 |

**The round is the wait for the slowest holder.** A quorum shows a write 2 ms after the first server does. Two hops and the gatherer's queue take most of the 7 ms that follow without stalls, and stalls add 10 more.
Among 23 servers, one or two are stalled at any moment. Their stall cannot hide behind the WAN, because nobody may apply a write before the other site has confirmed it.

**The witness and the second site do overlap.** Each stage is counted from the end of the one before, so 2, 7 and 8 ms are one wait of 17 for the other site.
The witness's share grew when [the tree got a head start](a-writes-way.md#what-each-change-gains), and the second site's shrank.

## The race

These ran on an earlier form of that site, with hops of 1.3 ms, 25 µs an event and 60 µs to send a packet. Each row is one run of 8 s. The commit "Try six ways to shorten a site's round" has the switches.

| Quiet hosts, ms | Write p50, p99 | Wait for leases, p99 | Packets a second: median server, busiest |
|---|---|---|---|
| Before | 31.6, 70 | 2 | 1,290, 8,170 |
| Leases that ignore the round | 29.8, 61 | 3 | 1,560, 8,390 |
| And a laggard after 3 ms | 29.5, 58 | 7 | 1,540, 8,280 |
| **Leases fitted to the quickest fifth of the rounds** | 30.5, 60 | 3 | 1,450, 8,250 |
| That, and both witnesses asked at once | 31.4, 61 | 3 | 1,620, 8,250 |
| That, and a pause of 2 ms, not 5 | 30.0, 64 | 3 | 1,610, 8,850 |
| That, and a pause of 9 ms | 34.1, 64 | 3 | 1,320, 6,640 |
| Only rounds that leave with confirmations | 32.7, 69 | 2 | 1,460, 7,050 |
| Only applying before the confirmation (unsafe) | 23.5, 57 | 2 | 1,330, 8,560 |

A wider window for reports, and sending writes outward with no pause, changed the median by under 1 ms.

**What was kept.** A lease was two median rounds long. But the median round waits for a stall, so noise lengthened the leases that were to cut it short. By the code, the machines' rounds gave leases of 24 or 48 ms.
The quickest fifth of the rounds wait for nobody, and still grow when the whole site is slow. At 70 µs an event, the change took p50 and p99 from 39.3 and 75 to 38.1 and 71.
At 150 µs, which overloads the site, p99 rose from 108 to 131 and from 114 to 121. Ignoring the round altogether gave 191 there. It has not run on separate machines.

## Overload

We had suspected the panel. At 200 µs an event and 3,000 writes a second, the median write took 57 to 74 ms with it, and 79 to 118 without.
But p99 tripled in every other second. Servers paused their reports only while a gatherer said that it was swamped, so the pause ended as soon as it had helped.

| Write p99 in each second after the first, ms | Usually | Seconds over 200 |
|---|---|---|
| Before, three seeds of 5 s | 100 to 330 | 7 of 15 |
| Remember each swamped gatherer for 10 s, one seed | 90 to 315 | 3 of 11, since each new gatherer began afresh |
| Once all gatherers are swamped, pause for any gatherer for 10 s, two seeds | 90 to 200 | 0 of 22 |
| **For 2 s, and for 10 if it happens again,** three seeds | 95 to 180 | 3 of 33 |

The third row was landed first. Then one bad second at the start of a load cost a noisy site 15 ms on each write for ten seconds, as any stall of a whole site would.
The pause is a millisecond for each member. In such a site the root and the gatherers still come to [lag](holders-that-lag.md) in turn, for their roles' sake.

**On real servers that were short of cores, the panel did lose.** *Today* is commit 619e4fbf. Two labs of five ran side by side, each on two cores of a very busy host, with only the quick compiler and no start-up caches.
They took 80 writes and 300 reads a second. A cell is one pair of runs of 15 s. No request failed and no answer was wrong.

| Write, ms | p50 | p99 |
|---|---|---|
| 0.7.0, and today | 50 and 79; 41 and 97; 50 and 80 | 848 and 4,162; 287 and 1,327; 461 and 1,098 |
| The same at 200 writes a second | 105 and 102 | 3,768 and 2,146 |
| Today without a panel, and with it | 42 and 56 | 533 and 950 |
| **With long leases while most stall,** and without that rule | 46 and 63; 75 and 108 | 815 and 721; 1,974 and 2,245 |
| 0.7.0, and today with that rule | 30 and 61 | 252 and 214 |
| 0.7.0, and 5d6cbdfc | 93 and 78; 82 and 68; 70 and 96 | 1,434 and 1,319; 799 and 1,016; 455 and 1,204 |

Servers there lose 30 to 80% of some seconds, while their quickest rounds stay quick. So short leases lapsed all over the site, and readers waited for floors.
Now leases last 100 ms, and nobody is named a laggard, while half of the members lose over 15% of their time. That took over a quarter off the median in both pairs, and did nothing clear to p99.
The last row has that rule, and also links that run on the replica's thread, and no longer scans the directory after each start. Its medians are level with 0.7.0's, and its p99 was higher in two pairs of three.

Seven servers on three cores, with the builds in turn, differed more between runs than between builds. A run on another machine lost so much time to its host that it said nothing.

## Beside a sick server

`bench/mate-faults`, once, before that last rule. It had one core a server on the same busy host, the quick compiler, and 300 writes a second, so it is no test of the targets of 10 and 20 ms at their load.

| The healthy servers' clients, p99 in ms | No fault | A pause of 30 ms | Of 150, at three servers | Starved | Killed |
|---|---|---|---|---|---|
| Sign-in | 13 | 11 | 14, 14, 8 | 13 | 14 |
| Write | 16 | 22 | 19, 22, 18 | 28 | 20 |

## A machine that loses half of its time

Our guess was that it did not know. The machines' logs say that it mostly did, over four runs:

| The host took, in that second | Under 10% | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | More |
|---|---|---|---|---|---|---|
| Seconds | 3,260 | 339 | 155 | 98 | 88 | 99 |
| The server said that it lagged | 1% | 12% | 25% | 38% | 51% | 91% |

A server that lags fails `/ready`. **The trial's clients never ask that,** and so stayed.
But a server judges only its own turns, and misses a host that stalls its store or its disk. Its clients suffer exactly when the site names it late, since each request then waits for a floor.
So a server is now also slow if it was named late in three seconds in a row, until ten pass without (`Lateness`). Only a server behind a quorum is named, and a slow one stays ready [unless most of its mates are not slow](sending-clients-away.md#ready).
How many of the missed seconds this finds on real machines is not known.
It also finds servers that are only unlucky. With five servers and twelve busy loops on six shared cores, under 100 writes a second, it took two out for about 11 s each, and `status --check` failed meanwhile. A third went out by its own judgement.

We did not close a slow server's port. That would move clients that have no balancer, but would turn slow answers into none for a client with one address.

## Why this is safe

No [safety rule](../docs/safety-rules.md) changes, and no message. A lease's length, up to 100 ms, and the moment of a report were always free choices. `hold-outlasts-lease` sets only the earliest end of a hold, and [one fix](bugs/a-stall-at-a-wan-cut-holds-up-reads.md) ends some later.
A server may name any panel. `BrokenLeaseRulesTest` still catches all of its mutants.

`bench read-back --in-flight` ran on one of two sites of five, through 196 pauses of 10 to 300 ms, some of two servers. None of 52,261 answers was stale. Nor was any of 52,000 at 5d6cbdfc, through 205 pauses.
The two runs counted 24 and 11 requests as unanswered, and do not record why.
A third run did record it. It had 544 pauses of 12 to 150 ms, starved three of the five for 4 s in every 9, and cut the WAN twice. None of 55,490 answers was stale, and 65 requests went unanswered:

| Requests | Why |
|---|---|
| 40 writes | Unavailable (52), with nothing written, since the server was frozen while they waited. |
| 17 reads and writes | Busy (51) from [one server at a cut](bugs/a-stall-at-a-wan-cut-holds-up-reads.md). |
| 8 writes | The client gave up after 5 s, as the site began to save alone. |

## What stands in the way

**The target for the median is out of reach while a write waits for every holder to apply it.** With no holder to wait for, it would take a quorum's 20 ms and two hops.
A lease cannot help: the shortest is held for 17 ms, which is the whole round. To gain more, the holders' part must lie beside the WAN's trip.

| Design | Why it was not built |
|---|---|
| Apply early, and hold answers that depend on it | It gains 8 of 32 ms, and not the 3 that [a quiet site showed](a-writes-way.md#what-lost). But tokens, feeds, read-only servers and the voters' questions rest on a store that holds only what is saved. |
| A holder promises that reads of the entry will wait, as soon as it has the write | The best candidate: the last of 23 servers has a write after 13 ms, and shows it after 30. Each lookup would have to be checked against the unapplied changes, including index keys that they add. Every other read would wait, or ask the panel. |
| It promises to stop answering by a certain time | The allowance for slewed clocks adds 22% and 3 ms, which leaves a gain of about 3 ms (computed). A WAN cut would stop all reads. |
| It reports a write that its store is late with, and holds its own readers | It helps only with stalls of the store, and moves them to reads, which are sixty times as many. |
