# A large site that is short of processors

## The problem

A site of 23 at 3,000 writes a second failed requests on 16 shared cores. On machines of its own, with four cores each and a bare round trip of 3 ms at the median and 15 at p99,
writes over both sites took 49 and 144 ms, lookups 87 at p99, and servers were named late many times a second. A packet cost several times what it does on loopback.

Three things turned a shortage into more work:

- A late server asked all 22 others after each request, as often as every 2 ms. That is up to 11,000 packets a second, where it otherwise sends 3,000.
- The root also gathered, and nothing bounded its queue of reports.
- The pause between rounds followed the load alone, however long rounds took.

## A processor in the simulator

Real runs on a shared host got between a fifth and a half of their cores, so they could not compare designs. `Machine.slowProcessor` makes each message sent or received, each sync and each apply take a fixed time on one core.
It is harsher than a real server, which has several threads and reads many reports with one call.

All figures are for 23 servers, 3,000 writes and 6,900 reads a second, one run each. Cells are write p50 / p99 in ms. Each row adds to the one before, unless it lost.

| µs an event | 30 | 60 | 100 | 150 | 200 |
|---|---|---|---|---|---|
| Before | 6.4 / 10.5 | 11.0 / 18.4 | | 198 / 462 | |
| Cheaper rounds, a leaf gathers, and a pause of half of a round's time | 6.3 / 10.1 | 8.5 / 15.1 | | 47 / 143 | |
| Leases renewed together, and one mate for a late server | 6.3 / 10.7 | | | 39 / 377 | |
| The pause is the whole wait for the site (lost) | 6.4 / 10.7 | 8.7 / 15.7 | 22 / 37 | 34 / 54 | |
| The pause is the wait's square over 50 ms (lost later) | | | 31 / 50 | 49 / 681 | 126 / 1,305 |
| It is the whole wait while any mate stalls (lost) | | | 24 / 40 | 42 / 77 | 66 / 128, after 1,669 at first |
| At most three unanswered reports | 6.4 / 11.0 | | 31 / 51 | | 80 / 124 |
| **The same, and the pause follows the load alone again** | | | 33 / 46 | | 93 / 173 |

At 300 µs the last row gives 189 / 368, and no request fails.

## What was kept

| Change | Why | By itself |
|---|---|---|
| A paced round asks one witness, and the other after two pauses. No empty message goes back to the parent. What only passes through is neither synced nor confirmed at once. | The site waits for both neighbours anyway, so the quicker of two gained nothing. | A server's changes and confirmations fell from 1,515 to 953 a second, and from 2,409 to 1,497 in two sites 6 ms apart. |
| The sixth member gathers. | It is the first leaf. | With the row above, the busiest server's packets fell from 19,800 to 15,100. |
| Leases are renewed at multiples of the period, in the cluster's time. | Asks then arrive together. Otherwise one of 23 servers is always in its burst. | Pulses fell from 104 to 25 a second. Wake-ups were not counted apart. |
| A late server asks one mate. | See below. | One ask for each batch of requests, where there were 22. |
| A follower has at most three unanswered reports. | Every other stage takes several rounds at once when it falls behind. The gatherer could not. | 1,305 ms to 124. |
| With a near second site, changes go there ahead of their round, and a parent passes on up to eight unconfirmed rounds. | A server shows a round only once its own earlier writes have crossed. | About 1 ms of 36, in the second model below. |
| The gatherer keeps heads in arrays. | It did some 8,000 hash lookups for each report. | Not measured apart. |

**One mate's word.** A grant of no length says whether its sender's own leases were valid. If so, the sender showed every common change at a moment after the request came, and its floors name all that it showed.
So a server that shows those floors may answer. It goes on asking all the others at the usual pace, which serves when a WAN cut makes one mate's floor unreachable. A mate says so only between whole batches, as its floors are made of those.
This [gave stale answers](bugs/paused-mate-makes-a-lagging-server-stale.md) after a hidden pause, and has been removed.

## On machines of their own

Sites of 23 and 3, four cores each, 3,000 writes and 18,000 lookups a second, with even keys. One run of 15 s each, in ms. The hosts took a changing share of some machines' time,
and the tails follow the bare round trip more than any variant. So these runs rank nothing.

| | Bare round trip, p50 / p99 | Writes in the site of 23 | Its sign-ins |
|---|---|---|---|
| A pause that follows the wait (an earlier run, of 30 s) | 3 / 12 | 90 / 206 | 11 / 136 |
| The pause of the load | 6 / 19 | 48 / 133 | 22 / 142 |
| With both witnesses | 5.5 / 15 | 49 / 123 | 20 / 124 |
| With a flat tree | 5.7 / 15 | 44 / 108 | 20 / 49 |
| With no extra patience, and stragglers at twice the usual | 5 / 13 | 42 / 84 | 19 / 49 |
| With a pause of 3 ms for 5 | 7 / 34 | 47 / 212 | 24 / 253 |

The target of 30 ms at p99 is not met there.

## What lost

- **A pause that follows the wait** was landed, and lost on real machines: writes in the site of 23 took 90 / 200 ms, with the machines half idle. The model above has one site and a quick network.
  With a second site, a server's own newer writes stand before the root's round in its journal, so it shows that round only after the next has crossed. The wait then includes a pause, and the pause ran to its limit.
  A second model had 23 and 3 servers, hops of 1 ms with a long tail, collections, and three machines with a third of their time stolen. It gave 41 / 95 with that pause and 36 / 78 without.
  Bounding the reports had already done nearly all that the pause was for, which we saw only when we tried it alone.
- **Timing a round from its start,** an earlier form of it. A root with a 20 ms disk slowed everyone to its own pace: 11.7 ms against a limit of 5.7.
- **A flat tree,** again (the commit "Try a flat tree within a site"). The second model gave 29 / 69 against 36 / 75. But the root then has 24,000 packets a second for 15,000, and at 200 µs p99 was 353 ms, about twice the tree's.
- **More patience when several servers are late.** It changed nothing in either model, and it keeps slow machines in. Taken out.
- **Asking both witnesses,** in the second model: 35 / 78, for a fifth more packets.
- **Two unanswered reports, with no acknowledgement.** The gatherer waited for the very report that was held back: p99 34 ms at 30 µs. It now answers every third.
- **Short scheduler slices** (100 µs, by `sched_setattr`) for the replica, peer, journal, apply and LDAP threads. On three real servers of one core each, write p99 was 94, 122 and 196 ms, against 37, 30 and 44 without.
- **Nicer LDAP and merging threads** (+6), so that replication goes first on a saturated core. Rounds became smaller and took about a quarter more processor time, which the requests then lacked.
  Write p50 was 199, 401, 79 and 83 ms, against 44, 67, 42 and 30.

## What is left

- Thirty clones joined three servers under 1,500 writes and 5,000 reads a second, on about 14 cores, and two fifths of the requests gave up. Each process got its equal share, under half a core.
  The three that served had been using 2.5 each, 0.9 of it in LDAP threads whose code was still being compiled. Six clones on five cores, under 600 writes and 2,000 reads, failed none. One run each.
- Leases are 880 of a server's 2,320 packets a second, and do not yield to load. Renewals could ride on reports and rounds, through the gatherer. That needs a new argument for `lists-before-leases`, which rests on each link's order.
- A write crosses eight links: two up, two down, two for the witness and two for the gatherer. Where the bare round trip has a p99 of 15 ms, no p99 of 30 is possible.
- A server shows a mate's change only once a witness has synced its *position*, though the change is on two disks already. Clients now see only common changes, so that serves session tokens, votes and repairs alone.
  Giving those another proof would save two links and a sync in every site.
