# A large site that is short of processors

## The problem

A site of 23 at 3,000 writes a second failed requests on 16 shared cores. On machines of its own, with four cores each and a bare round trip of 3 ms at the median and 15 at p99,
writes took 49 and 144 ms, lookups 87 at p99, and servers were named late many times a second. A packet cost several times what it does on loopback.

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
| The pause is the wait's square over 50 ms | | | 31 / 50 | 49 / 681 | 126 / 1,305 |
| It is the whole wait while any mate stalls (lost) | | | 24 / 40 | 42 / 77 | 66 / 128, after 1,669 at first |
| **At most three unanswered reports** | 6.4 / 11.0 | | 31 / 51 | | 80 / 124 |

## What was kept

| Change | Why | By itself |
|---|---|---|
| A paced round asks one witness, and the other after two pauses. No empty message goes back to the parent. What only passes through is neither synced nor confirmed at once. | The site waits for both neighbours anyway, so the quicker of two gained nothing. | A server's changes and confirmations fell from 1,515 to 953 a second, and from 2,409 to 1,497 in two sites 6 ms apart. |
| The sixth member gathers. | It is the first leaf. | With the row above, the busiest server's packets fell from 19,800 to 15,100. |
| Leases are renewed at multiples of the period, in the cluster's time. | Asks then arrive together. Otherwise one of 23 servers is always in its burst. | Pulses fell from 104 to 25 a second. Wake-ups were not counted apart. |
| A late server asks one mate. | See below. | One ask for each batch of requests, where there were 22. |
| The pause grows with the time from showing a change until it is common, up to 50 ms. | Rounds are what a site can do without. | At 200 µs a server sends 1,200 packets a second, against 2,320 at 30. |
| A follower has at most three unanswered reports. | The pause takes a second to adapt, and the queue grew faster. | 1,305 ms to 124. |
| Patience grows with the share of servers that are late. | Those have a common cause. | Not measured apart. |
| The gatherer keeps heads in arrays. | It did some 8,000 hash lookups for each report. | Not measured apart. |

**One mate's word.** A grant of no length says whether its sender's own leases were valid. If so, the sender showed every common change at a moment after the request came, and its floors name all that it showed.
So a server that shows those floors may answer. It goes on asking all the others at the usual pace, which serves when a WAN cut makes one mate's floor unreachable. A mate says so only between whole batches, as its floors are made of those.

## What lost

- **Timing a round from its start.** A root with a 20 ms disk then slowed everyone to its own pace: 11.7 ms against a limit of 5.7. A server that times only its wait for the others is not fooled by its own slowness.
  Stragglers are judged by the pause that the load alone calls for, or one would lengthen its own allowance.
- **A pause as long as the wait** is best where processors are the limit. Where the network is, as on the machines above, it would add half of the wait to every write.
- **Switching to it while a mate stalls** gained a tenth once reports were bounded, for a second feedback loop.
- **Two unanswered reports, with no acknowledgement.** The gatherer waited for the very report that was held back: p99 34 ms at 30 µs. It now answers every third.
- **Short scheduler slices** (100 µs, by `sched_setattr`) for the replica, peer, journal, apply and LDAP threads. On three real servers of one core each, write p99 was 94, 122 and 196 ms, against 37, 30 and 44 without.

## What is left

- Leases are 880 of a server's 2,320 packets a second, and do not yield to load. Renewals could ride on reports and rounds, through the gatherer. That needs a new argument for `lists-before-leases`, which rests on each link's order.
- A write crosses eight links: two up, two down, two for the witness and two for the gatherer. Where the bare round trip has a p99 of 15 ms, no p99 of 30 is possible.
- A server shows a mate's change only once a witness has synced its *position*, though the change is on two disks already. Clients now see only common changes, so that serves session tokens, votes and repairs alone.
  Giving those another proof would save two links and a sync in every site.
