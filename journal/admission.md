# How much backlog may go ahead of a client's write

## Problem

A server applies in journal order, so a client's write waits for everything that was journaled before it. On 320 two-core
servers, the five seconds after a heal had a write p99 of 1.9 s. The limit was 4,096 unapplied changes, which we had called "20 ms".

To see where the time went, we stamped each write when it was checked, durable, confirmed and applied. After a 45 s cut on
two-core servers, the longest took 533 ms: 182 waiting for a witness, and 351 to be applied. The disk took 17. Two things were wrong.

- 4,096 changes are 20 ms only for a warm store with four cores. A store whose large-batch code has not been compiled yet,
  on two cores that also serve clients, applies about 30,000 a second.
- The limit hardly ever applied. A stream from a server that lists this one as a witness must not wait for this server's own
  confirmation, or two mutual witnesses deadlock. So for those streams we counted only changes that were already confirmed. On a
  ring *every* neighbour is such a server, and several windows' worth came in before the first confirmation made them count.

## Options

| | |
|---|---|
| A smaller fixed limit | The limit over the time to sync and confirm is the catch-up rate. 512 would hold a fast server to about 40,000 a second. Not built. |
| Pace the backlog at a share of the store's measured speed | It cannot deadlock. But a write also waits for its witnesses, whose speed this server does not know. Not built. |
| Let writes overtake the backlog | A journal is in causal order and confirmed as a prefix. It would need a second journal. Not built. |
| Limit the tail to what was confirmed *and* applied in 25 ms, measured every 100 ms | Built. |

The last is Little's law turned into a control. If a change gets through in under 25 ms the limit grows, and otherwise it
shrinks, whether the store, the disk or a witness is the slow part.

A stream that a peer waits on may overdraw. The peer's own writes always pass, and a relayed backlog passes at one message a
beat, which is what rules out the deadlock. The first draft told the two apart by the size of the message. That would have
throttled three servers writing flat out, whose messages are large and all live.

## Results

| Longest write after a heal, simulated, ms | Fixed limit | By time |
|---|---|---|
| Stores that apply 25,000 to 75,000 a second | 582 | 74 |
| 100,000 to 300,000 | 152 | 38 |

That is `HealTest`. On real processes (five two-core servers, 300,000 entries in memory-backed files, a 45 s cut at 3,000
writes a second, one run each, nothing else changed):

| | Fixed limit | By time |
|---|---|---|
| Write p99 in the worst 5 s, ms | 733 | 97 |
| Lookup p99 in the worst 5 s, ms (some queue behind their session's write) | 610 | 13 |
| Longest write inside a server, ms | 533 | 140 |
| From the heal until identical, s | 1.6 | 2.3 |

## The flaw in it

The price is a slower drain, and writing that sentence showed how steep it can be. A server alone in its site has its witness a
WAN round trip away, so no change gets through in 25 ms and its limit stays at the floor of 512. Simulated with a 200 ms round trip, 240,000
changes took 35 s. After a ten-minute cut, that would have traded the 60-second promise for a latency target.

Subtracting the least round trip would need an estimate that queueing does not spoil. Instead a backlog has a deadline: while it
would not be done 10 s after it appeared, the limit doubles, up to 8,192. The same case takes 6 s. So the figures above hold for
backlogs that drain in 10 s; behind a larger one a write waits for up to 8,192 changes. The gate is not limited at all.
