# What 100,000 retired runs cost

## Problem

A run stays in the vector for good. The target is steady-state bytes and CPU within 10% of a cluster with none. Traffic already
followed the cluster's size ([topology.md](topology.md)), but the simulator reported 46% and 110% more CPU.

That figure was never sound. It timed the whole simulation, whose checkers keep bit sets over all changes ever made, and copy one for each
write; 100,000 earlier changes make each 12 kB. We did not separate the two shares. The trial now reports bytes only, and
`ratchet simulate age` puts retired runs into a real lab.

## What grew

Reading the core found nothing for each flush or each second, and two things besides:

| One cold JVM, thread CPU, busy machine, ms | No retired runs | 100,000, before | One map in place of two | Rows left in their bytes |
|---|---|---|---|---|
| Reading the summary at a start | 19 to 20 | 103 to 147 | 148 to 232 | 43 to 64 |
| Copying the vector for the revert check and the shown vector | 1 | 107 to 165 | 90 to 140 | 0 |
| The first summary, on the replica's thread | 15 to 21 | 58 to 78 | 52 to 137 | 22 to 27 |
| The sixth | 1 | 7 to 13 | 9 to 16 | 3 to 5 |

The first attempt kept the trimmed heads in the vector's own entries and sized the map in advance. It gained nothing, because the cost is
making 100,000 objects before the compiler has warmed up, not which map holds them. It was not committed.

So the rows stay in the summary's bytes, behind an index of integers (`StoredRuns`). An entry becomes an object only when it moves. The
bytes never change, so the shown vector can consult them from any thread without a copy. The next summary copies them whole. The format is
the release's, which matters because an old server can seed from a new one; that ruled out a second file for retired runs.

A summary of 100,000 runs is 3.8 MB, and one every 20,000 changes would be a third of all that a server writes. The interval now grows
with the vector, to 100,000 changes. The price is a longer replay at a start.

## On real servers

Two labs of three servers ran side by side, each on four cores of its own, with 20,000 entries and 3,000 writes a second. Figures are sums over
three servers for 48 s, after 36 s of warm-up. The second run swapped the labs' places. The disk was shared with other work.

| | None | 100,000 | None | 100,000 |
|---|---|---|---|---|
| CPU of the processes, s | 173.1 | 175.5 | 159.7 | 159.5 |
| of which the replica's thread | 26.5 | 26.7 | 25.0 | 25.7 |
| Bytes written to files and sockets, MB | 310 | 328 | 417 | 384 |

The old code was run this way only on an overloaded machine (process −2%, replica's thread +8%), so it may well have met the target too. The gain that is
certain is in the start, which is part of the time to rejoin.

## Left

Claimed pools are still decoded at a start and encoded for each summary, at a byte or two each; `age` claims none, so that is not in the
figures. The roster keeps every address that ever joined. A process that learns of many runs holds them as objects until it restarts.
