# A topology with no election, and vectors that forget

## Problem

320 servers in 14 sites must get each change once over each WAN link, and route around a dead server in seconds, while
servers come and go weekly. Any global picture of who is alive would have to be replicated over the links that it chooses.

## The tree

| Option | Why not |
|---|---|
| A bridgehead elected in each site, as in Active Directory | Needs an election, and its timeouts. Not built. |
| Gossip with lazy repair | Duplicates cross the WAN while it settles, and runs are hard to reason about. Not built. |
| Order all servers by site and age; each follows the first serving one among a few before it | Built. |

Liveness is purely local: a dial works or it does not. The oldest server of any piece of the network finds no parent and is
its root, so every partition is a tree at once. Sites form a star, so a change crosses at most two WAN links.

Simulated with 320 servers: 13.00 crossings a write for 13 links, and in force everywhere at a p99 of 106 ms. On 278 real
machines two far servers saw 120 and 130 ms. The weak case is the hub: over a cut of the oldest site and its heal, a write
crossed 18.9 times, against 13.6 when another site was cut.

## Witnesses on a ring

The first idea was to keep whichever two witnesses a server found first. On paper that fails the simplest partition, two
servers on each side: the late joiners both list the founders, and cannot write. Ring neighbours by address give every server
about two to carry, and leave each one a witness after any contiguous cut into pieces of two or more. The price is that a server
receives most changes two or three times inside its site.

Young clones are kept off older servers' rings. A suspect needs *every* witness, so "discard the clones, revert their
neighbour" would otherwise wait for an operator.

## Retired runs

The design keeps retired runs apart and compares them by digest. We order the vector by when each entry last moved, and send
only the recent end. This is safe because the vector that a puller sends is only a filter: a missing entry causes a duplicate,
never a gap. There is no digest protocol, and nobody has to decide when a run is retired.

The first version always sent the 1,024 most recent entries. The simulator's 200 reverts showed pulls growing with each past
revert, so the number now follows the cluster's size. With 100,000 retired runs, bytes rise by 0.06%. CPU rose by 46% and 110%
in two simulated runs of 42 servers, and by −13% and 20% with 14. We suspect cache misses from 42 large vectors in one heap, and have
not confirmed it.

## What real machines showed

- **320 processes on one 32-core machine tell little.** They all served in 90 s and ended identical, but at rest they used 40%
  of the machine, and 30 writes a second saturated it. At a low rate nothing is batched, so each write costs every server its
  own messages and syncs. No timing from that run is usable.
- **Seeding chains looked like crash loops.** Of 320 servers seeded from one another, at least two dozen had no ID pool for
  exactly 30 s. A copied journal carries its sources' runs, and the guard against crash loops counted them. The guard now
  counts only runs since the server joined.
- **The heal is the worst moment**, not the reverts: write p99 reached 1.9 s while two-core servers applied a minute's backlog.
  Admission allows 4,096 unapplied changes, which is 20 ms only on a server that applies 200,000 a second. A limit in measured
  time is the next thing to try.
- **A reserve sized by past demand is too small for a sudden cut.** A trial that cut a fresh site off and then wrote flat out,
  15% of it adds, never finished: both of its servers had one pool each, and then every add waited 5 s for its refusal. Refusing at
  once when no majority is in reach, and a larger least reserve, are both still to do.
