# A reserve of IDs for a site that is cut off

## Problem

A pool needs a majority of voters, so a cut-off site adds only as many entries as its servers already hold IDs for. The
reserve followed past demand, from half a pool (1,024 IDs) to 32 pools. A backlog trial cut off a fresh site of two servers
and never finished: each had one pool, and then every add waited 5 s for its refusal.

A pool belongs to one run and dies with it, so whatever is held in reserve is lost at every restart, revert and discarded
clone. The space is 999,000 pools of 2,048, and both numbers are fixed, because old and new servers must agree on them.

## What is needed

Fernwood's peak is 450 adds a second: 270,000 in a cut of 10 minutes, and 1.5M in a backlog of 10M changes (55 minutes).
Those sums hold for the *cluster*, whether it has 320 servers or is a lab of four that takes the same load.

## Options

Only the last was built; the rest is arithmetic. A "round" is every server starting once, plus 30 clones at Fernwood. The
worst that we plan for is a round each week.

| Option | Pools a round, 320 servers | Why not |
|---|---|---|
| As released | 350 (1.8% a year) | The problem. |
| Enough on each server for a two-server site at peak (66 pools) | 23,100 | The space is gone in 10 months. |
| 132 pools for each site, shared among its servers | 2,100 (11% a year) | Nine years, and still short for a long cut of a lab's site. |
| Servers of a site lend each other pools, or hand them back when they stop | about 350 | Breaks "a pool belongs to one run", and a revert hands nothing back. |
| Voters in each site, over a slice of the space | 350 | A second electorate to heal, and old servers would claim inside the slices. |
| **768 pools for the cluster, shared among its servers** | 1,050 (5.5% a year) | Chosen, with the bounds below. |

Each of 320 servers holds 3 pools: 6,144 IDs against the 844 that an even share of 10 minutes takes. Each of four holds
393,216. The reserve for recent use stays, for servers that take more than their share, and its cap rose from 32 pools to 512. It
can waste at most four times what the run really used.

Two things went wrong in the first form. Servers that join at one moment know nothing of each other at their gates, and each
would take a large share, so the share is claimed half a second after serving. And a claim pulls from every voter: with tiny
pools, topping up after each one nearly tripled the simulated WAN traffic. A reserve is now topped up when a sixteenth of it is gone.

## Bounding the waste

The guard against crash loops counted 8 runs in 10 minutes, from the journal's lineage. That is not enough once a start
costs up to 256 pools. A loop with a period of 80 s passes it and would spend the space in four days, and a revert takes the
lineage back with it, so a loop of reverts is never seen at all.

- The guard now counts 8 runs in a day, and a looping server keeps no standing reserve.
- The count of claimed pools is replicated state that no revert or clone can hide. Standing reserves are claimed only while
  it is under an *allowance*: 5% of the space, plus 3% for each year since the founding, up to half. Past it, a run takes
  one pool, as in the release. An allowance that grows lets a cluster that once burned its share earn the reserve back.

So in the worst planned case the space lasts 15 years to the half, and 27 more at 1.8% a year, against 55 years as released.
IDs that are really used come on top: 40M entries are 2%. A clock that is years ahead raises that server's allowance, but never past half.
Nothing bounds one pool for each revert or clone; a million of those end the space, as they did before.

## Refusing at once

An add with no ID is refused as soon as the open claim is a second old and no majority of voters is in reach. Claims are made
long before the reserve is empty, so in a cut that second has already passed. With the voters in reach it waits as before.
