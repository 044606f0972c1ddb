# Leases and WAN links on noisy hosts

## The problem

At full size [a quarter of the servers failed `/ready`](a-quarter-not-ready.md), sites kept moving their WAN links, and changes crossed the worst link 2 to 4.5 times. That entry proposed four rules. We raced them and some others.

The commit "Race rules for the leases and WAN links of servers that lag" has the switches and two measurements, both in the simulator.

- **Noisy sites.** Each host steals a share of its own, 7% at the median and up to 50%, in stalls of 7 ms. Every 40 s or so it steals 15 to 45% more for about 5 s, in stalls of 20 ms. A hop takes 1.5 ms.
  With the old rules, 27 to 37% of the servers were slow, and up to 1.13 copies entered a site. The trial had 26%, and 1.07 to 1.13 at the median. The worst link carried only up to 1.3 copies here, so the model is milder than the trial's worst sites.
- **One sick server** in a quiet site of 3, 5 or 9, as its root or as a leaf.

## Leases

**A server that says it lags keeps its lease, unless in one second it loses over 5% of its time and its site sees it miss more probes than all the fit members together.** It then counts as a [straggler](stragglers.md) at once, until three good seconds have passed. The rules for late servers and other stragglers are unchanged.

| A server that lags loses its lease | Noisy site of 23: mean wait for leases, ms | Noisy sites of 7: the same | The healthy servers' write p99 there | Their p99 in quiet sites, from 7 s after one host began to steal 20% |
|---|---|---|---|---|
| Always, as before | 2.3, 2.4 | 1.8, 1.8, 1.8 | 81, 71, 72 | 5, 5, 10 |
| Never for that reason, as proposed | 1.5, 1.5 | 1.1 | 79 | **7, 17, 37** |
| In each second in which it loses over 5% | | 1.6 | 72 | 5, 9, 20 |
| When it misses four times as often as the median | | 1.8 | 75 | 5, 5, 10 |
| When it misses more than all the fit members | 1.5, 1.5 | 1.5, 1.6, 1.6 | 77, 76, 73 | 5, 5, 10 |
| **When it also still loses over 5%** | 1.5, 1.5 | 1.7 | 74 | 5, 9, 9 |

The first three columns have a figure for each seed, and a single figure is of the second seed. The last has a site of 3, one of 5, and two sites of 3. The third, fourth and last rows ran with changes to the links too.
In the site of 23, the healthy servers' write p99 was 82 and 63 ms before, and is 80 and 69.

**We expected the proposed rule to win.** But a host that steals 10 to 20% misses too few probes to straggle, and still sets the slowest 1% of a quiet site's writes. On noisy hosts the others miss as often, and leaving it out gains little. The chosen rule asks just that question.
**Real servers then showed that misses alone are not enough.** In a site of four, one that had been starved for 6 s stayed slow for 17 s, against 14 before. We think that it went on missing a probe now and then, which is more than three mates did. Hence the last row.

**What it costs.** Beside a mate that ran for 70% of the time or lost 2% of its packets, the others' p99 was as before, by the last rule but one. A host that stole 20% was left out up to 3 s later, and the p99 was up to 31 ms for that long.
One that stole 15% in two sites of 3 now keeps its lease, and **the others' p99 is 28 ms where it was 10**. One that stole 10% always cost about that.
Pauses, and worse starvation or loss, were the same even under the proposed rule.

**Why it is safe.** Being named late only makes grantors answer with leases of no length. Each hold still runs to its end, and a write still waits for every holder. So whom a gatherer names decides who waits, and never what a server may answer. No safety rule changes.

## `/ready`

A server was slow while it lagged, or once it had been named late in each of three seconds. **It is now slow once it has been without a lease for most of each of three seconds, or has lost over a quarter of each while it was far behind its peers. Three good seconds end that.**
The second part is for sites of one or two, and for sites with no writes, which name nobody. A quarter is about where a busy site finds a straggler anyway.
Roles need ten good seconds, because a server may be better only for having shed them. A slow server keeps its clients, so that reason does not hold here.

| Noisy site of 23, two seeds | Slow | Of their seconds, those in which the median request waited for over 1 ms | The same for ready servers |
|---|---|---|---|
| Before | 27 and 37% | 93 and 84% | 7 and 9% |
| Now | 16 and 17% | 80 and 77% | 6 and 9% |

In sites of 7 the share fell only from 27, 27 and 28% to 19, 23 and 23% by the last rule but one, and to 24% in one run of the last. Most of those that remain lose a fifth of their time or more, and their clients do wait.
With ten good seconds in place of three, 24% were slow in one run where 19% are.

## Why changes crossed twice

**It was the moves.** Without stalls a link carried 1.00 copies. With them, every second copy came over a link of the tree, or one that had just left it, and none by a question's pull. The model has no conditional writes, and its pools never ran out, so it cannot rule those out.

| A move | Of 64 in three runs | What crosses twice |
|---|---|---|
| The far end lags, or is silent for 100 ms | 25 | What was on its way |
| The link goes back to that end | 19 | 0.3 s of all changes |
| The site's root lags or is silent | 12 | 1.3 to 2.3 s of all changes, since the site has two links until the old one is handed over |
| That root takes the link back | 8 | The same |

While a site has two links, changes that come down one also go up the other. A leaf's link is due to carry only that site's own changes upward, a fourteenth of all in the trial. That is how 1.1 copies for a site can be 2 or more on the worst link.

Three rules were built:

1. **A second link lasts only until the first has a remote witness.** `Handover` took a second to compare heads again. It now takes 100 ms once the better mate has listed a remote witness, which shows that its link is up.
2. **The standby is a fit server.** It had been the next in order. If that one lagged, a link that lost its end went to another site, perhaps far away, and then came back.
3. **A link goes back only to the far site's oldest server.** That is its root, and spares each write there two hops. Its other servers are as good as each other.

| Rule, by itself | Set-up | Moves | Changes that crossed twice |
|---|---|---|---|
| 1 | 6 sites of 7, 60 s | 22 to 19 | 3,193 to 1,345 |
| 2 | 14 sites of 4, 60 s | 58 to 43 | 3,984 to 3,015 |
| 3, beside the other two | 7 sites of 7, 120 s, two seeds | 81 to 58, and 98 to 79 | 2,464 to 1,518, and 3,959 to 3,219 |
| All three | 6 sites of 7, 60 s | 22 to 11 | 3,193 to 665 |
| All three | 14 sites of 4, 60 s | 58 to 35 | 3,984 to 1,790 |

The second rule also took the healthy servers' write p99 from 75 to 65 ms. With the first, a root's spell costs 0.4 to 1.2 s of copies each way, at round trips of 6 to 300 ms. The slowest write as the root returned was 9 to 356 ms, against 9 to 506 before.
**The worst link still misses 1.2 now and then.** In twelve windows of 30 s it had 1.00 to 1.28, and was over 1.2 in two. One move of a root in a window is nearly enough for that.

## On real servers

Two sites of four shared six cores with their clients, who made 150 writes a second. Every server was stopped at random for 4% of the time. One site's root and then a leaf were starved for 6 s, and a third server was paused for 0.15 and 1.2 s. `bench read-back` ran in that site, and found no stale answer.

| Three runs each, in turn | Before | Now |
|---|---|---|
| Samples in which a server was not ready, of 304 | 29, 41, 63 | 24, 21, 24 |
| Those of the starved root | 14, 13, 13 | 11, 10, 11 |
| Copies on the worst link, in the two runs that were counted from rest to rest | 1.08, 1.11 | 1.01, 1.03 |
| Write p99 of all servers, ms | 231, 162, 235 | 221, 334, 143 |
| The slowest write, ms | 1,557, 1,098, 1,516 | **2,015, 2,130, 2,261** |

No client gave up a write. The slowest was worse in all three runs. It was a starved server's own, and mostly waited in that server's queue. We did not trace why that took longer. Counts that began under load gave 1.02 copies before, and 1.05 and 1.07 now, but such counts are not exact.

## What lost

- **A root that has recovered goes on following the younger mate that relieved it.** By itself that took the copies from 3,193 to 2,057, but beside rules 1 and 3 only from 2,192 to 1,858. It needs a new word between servers, and leaves the root for good on a server that other choices take for a leaf.
- **A higher bar for losing a role** was not built. Every write of a site passes through its root, so each of that server's stalls is everyone's.

## What is left

- A parent that is silent for 100 ms is still left, and a root that recovers still takes its link back.
- `status` still warns for the ten good seconds of a server that lags, though `/ready` passes.
- None of this has run on separate machines.
