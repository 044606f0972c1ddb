# A topology with no election, and vectors that forget

**Status:** partly replaced by [Linking sites by distance](sites-by-distance.md).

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
machines two far servers saw 120 and 130 ms.

## A heal, and a lost parent

Over a cut of the oldest site and its heal, a write crossed 18.9 times for 13 links. There were three causes, and the first
that we fixed did not move the figure much.

1. **Every site went back to the hub at once**, and each sent it the same backlog. A server now keeps a working parent until it
   and the better one both hold all that either held a second ago (`Handover`), or until three seconds bring them no closer.
   Only the site that had become the root has no parent, so only it links up at once. A fixed delay was the first idea, but a backlog can take any time.
2. **The meter counted changes written to a link that was already cut**, for the 6 s until it is closed, and the trial's load lasted 5 s.
   It now counts what arrives. All figures below use that meter, for the old code too.
3. **Questions open their own links.** A server with a claim or a trim waiting asks the voters at the heal, must pull to
   their tails, and took the whole backlog from one of them. The scale trial never had a question open, but in production every server
   of the site would have. Such a pull now waits while the backlog that the voter reports keeps shrinking (`Detours`).

| Crossings for each link, oldest site cut off | Before | `Handover` | and `Detours` |
|---|---|---|---|
| 56 servers in 14 sites, 30,000 writes, no question open | 1.14 | | 1.00 |
| 15 servers in 5 sites, 80,000 writes, claims open, slow links | 1.39 | 1.45 | 1.00 |

A backlog under the bulk threshold (10,000 changes) can still come once from each voter that is asked.

A frozen parent held up its subtree until it had been silent for 1.5 s, and the next one then had to be dialled. A parent is now left
after 450 ms, and each server keeps a link open to its next choice. Witnesses keep the longer limit: a wrong guess there
refuses writes, and here it costs a second stream. `Handover` also keeps children away from a parent that has woken up behind.

| Slowest write to be shown everywhere, ms (56 servers, 7 sites) | Killed | Reverted | Frozen |
|---|---|---|---|
| Before | 361 | 188 | 1,740 |
| After | 249 | 143 | 612 |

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
revert, so the number now follows the cluster's size. With 100,000 retired runs, bytes rise by 0.06%. What they cost in CPU is in
[retired-runs.md](retired-runs.md).

## What real machines showed

- **320 processes on one 32-core machine tell little.** They all served in 90 s and ended identical, but at rest they used 40%
  of the machine, and 30 writes a second saturated it. At a low rate nothing is batched, so each write costs every server its
  own messages and syncs. No timing from that run is usable.
- **A second trial, at `7fc6d54`, explained part of the tail.** The generator now times a bare TCP round trip, and its p99 in the worst 5 s was
  12 ms, more than the target for a whole sign-in. Write p99 fell from 169 to 79 ms. Under reverts and kills the worst WAN link carried each
  change 1.30 times, where a cluster without faults gives 1.01; we did not record which link it was.
- **Seeding chains looked like crash loops.** Of 320 servers seeded from one another, at least two dozen had no ID pool for
  exactly 30 s. A copied journal carries its sources' runs, and the guard against crash loops counted them. The guard now
  counts only runs since the server joined.
- **The heal is the worst moment**, not the reverts: write p99 reached 1.9 s while two-core servers applied a minute's backlog.
  Admission allowed 4,096 unapplied changes, which is 20 ms only on a server that applies 200,000 a second. A limit in measured
  time [followed](admission.md).
- **A reserve sized by past demand is too small for a sudden cut.** A trial that cut a fresh site off and then wrote flat out,
  15% of it adds, never finished: both of its servers had one pool each, and then every add waited 5 s for its refusal. See
  [id-reserve.md](id-reserve.md).
