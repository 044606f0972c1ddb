# A panel grants short leases

## The problem

A write waited for every holder of a lease, and a lease lasted 100 ms. On a site of 23 separate machines, whose hosts took 5 to 38% of their time, some holder was nearly always stalled.
The site's round took 32 ms of a write's 64. A server that was named late then asked sixteen others before each answer, and its mean read went from 1.4 ms to 30.

A silent server that may answer alone has to be outwaited, so the lease must be short. But renewing short leases between all pairs is 5,500 packets a second at each server, and packets are dear on those machines.

## The design

A lease did two jobs. It proved that the holder knows the site's list of members, which takes two thirds of them and costs writes nothing. It also made writes wait for the holder, which any few servers can do for the rest. In a site of over three members the two are now apart.

| Grant | From | Lasts | Its grantor vouches only for what is shown by |
|---|---|---|---|
| Short | Each of a *panel* of three members | 12 ms, doubled until it is four usual round trips and two usual rounds, up to 100. The hold, of 17 ms for 12, then lapses. | The holder |
| Referral | Every other member | 160 ms | Two of the panel, and all of their holders |
| Ordinary, as before | Every member, if the ask names no panel or one that the member does not share | 100 ms | The holder |

- Nobody elects the panel. Each ask names one, and a member refers to it if it has two servers in common with its own choice. All choose alike in a healthy site: the three after the gatherers, leaving out any that is late.
- A holder that two of its panel have not answered for two leases names none, and so is back on the old protocol. So the panel takes nothing from what a site survives.
- A gatherer tells the panel who lacks a write that a quorum showed 6 ms or two usual rounds ago, plus the pause and the WAN's round trip (`Laggards`). That server's leases lapse although it goes on asking. There is no probation.
- A holder whose journal waits for the WAN could not show a new floor, so each ask says whether it does. The panel then ignores that it lags, and after 30 ms of standstill its hold does not lapse.
- Each server follows two gatherers, and takes whichever word comes first.

## Why it is exact

The [claim](site-members-and-rounds.md#why-it-is-exact) is unchanged: a server that admits a request shows every change that was common when the request came.

1. **Short leases** are ordinary ones with other periods. A hold that has lapsed is followed by a floor, like any first grant.
2. **Referrals.** Suppose that the server lacks the change. As before, take a member that vouched for it, whose lease counts and whose floors lack it, and the report in which it vouched. Let that lease be a referral to a panel.
   If the report did not name that panel, the referral had run out, or came after the report with a floor that includes the change. Both are contradictions. So two of the panel had reported the change, as had all of their holders.
   The referral counts only beside leases of their own from two of the panel, whose floors lack the change too. One server is in both pairs, and the old argument applies to it. If it is the reader itself, it shows what it reported.
3. **Lists.** A reader still needs a grant of some kind from a quorum, and every kind tells it the lists in force. A settlement and a new run now outwait the longest kind: 198 ms, where it was 125.
4. **A panel is a set of runs,** so a restart makes another. A member that holds referrals to several panels waits for each.
5. **Clocks.** Each hold allows for one uptime that is 10% slow and one that is 10% fast. A pause that only the wall clock shows now counts from 2 ms on, where it took over 20, and each hold has a millisecond to spare for that.
6. **Beside 0.7.0,** no ask names a panel before the cluster has format 6, so a mixed site runs the old protocol. A report that names a panel says on a link of format 5 that it vouches for nothing.

Reports are still facts about one moment, so two gatherers need no argument. `Laggards` only withholds leases. `BrokenLeaseRulesTest.panel` breaks eight parts of this, and the checker catches each.

## The race

In the simulator: 23 servers, 430 writes and 4,600 reads a second, hops of 0.8 ms, and 15 µs an event. Every server stalls for 5 to 10% of the time and one for 35%, for 7 ms on average (`ReadSite`).
Times are in ms at the other 22, and leave out requests that meet their own server's stall. Each row is one run of 10 s, on the tree of five children to a parent.
The commit "Try a panel of three that grants short leases" and those after it have the switches.

| | Write p50, p90, p99 | Wait for leases, p99 and p99.9 | Messages that a server sends a second |
|---|---|---|---|
| Before | 16.9, 31.3, 50.2 | 0.2, 1.0 | 2,840 |
| Only a second gatherer | 16.7, 30.4, 47.9 | 0.3, 1.1 | 3,361 |
| Leases of 20 ms between all pairs, two gatherers | 16.6, 27.9, 40.2 | 0.5, 2.3 | 8,223 |
| A panel of three with 20 ms, one gatherer | 16.4, 28.1, 41.6 | 0.3, 2.4 | 3,311 |
| The same with two | 15.9, 27.4, 39.8 | 0.4, 2.5 | 3,836 |
| A panel of five | 15.9, 27.3, 38.3 | 0.4, 2.1 | 4,297 |
| Three with 12 ms | 14.5, 23.6, 36.5 | 0.9, 5.7 | 4,366 |
| With 8 ms | 13.1, 21.7, 36.4 | 1.7, 8.1 | 4,820 |
| With 3 ms, which is nearly no lease | 11.7, 22.3, 37.8 | 3.7, 14.9 | 6,093 |
| With 20 ms, and none for 500 ms after a lapse | 15.3, 27.8, 41.3 | 4.8, 20.1 | 3,944 |
| With 20 ms, and late after 10 ms | 14.4, 27.3, 41.9 | 12.7, 26.8 | 4,743 |

So even no lease leaves a p99 of 37 ms here. The rest is stalls on the write's own way: the tree and the witnesses.

A host takes single processors away, so a store can stall while its server goes on renewing. Below, each store also stands still for 5% of the time, for 20 ms on average. Runs took 8 s.

| | Write p50, p90, p99 | Wait for leases, p99 and p99.9 | Messages; sent and received at the busiest |
|---|---|---|---|
| Before | 24.9, 53.1, 90.9 | 2.1, 14.4 | 2,972; 15,139 |
| A panel with 12 ms | 21.0, 48.0, 79.8 | 3.4, 25.8 | 4,264; 25,542 |
| And no renewal for a server that lags by 5 ms | 17.7, 30.1, 54.4 | 9.7, 56.8 | 4,300; 26,014 |
| And renewed halfway, not at a third | 17.1, 29.6, 53.2 | 10.2, 57.2 | 3,921; 22,898 |
| **And longer referrals, of 200 ms then, and a panel apart from the gatherers** (two seeds) | 17.1 and 17.3, 29.3 and 29.6, 51.5 and 51.4 | 12.7 and 13.8, 57 and 45 | 3,555 and 3,527; 16,630 |

The price is in the second column: a stalled store's own readers now wait for it, where every writer did.

## On real servers

**A site of 23 separate machines,** beside a site of three 6 ms away, with the flat tree. The hosts took 10 to 16% of the median server's time, and 40 to 60% of a few. A cell has each run of 40 s, in ms, at the servers that lost under 15%.
This was the commit "Shrink referrals while a change waits", whose leases did not yet follow the round. No answer was wrong.

| | The site's round, mean | Write p50 | Write p99 | Read p99 | Packets sent a second |
|---|---|---|---|---|---|
| Before | 30, 31 | 60, 44 | 231, 217 | 3 to 4 | 4,874, 5,232 |
| The panel | 21, 20, 20 | 38, 40, 44 | 117, 100, 231 | 8 to 17 | 5,379, 5,312, 4,900 |

Only the third off the round repeats in every run. An earlier race, on the old tree, showed less than its noise: 25 and 30 ms against 36 and 31.

**A site that is short of processors lost by that commit.** 23 servers shared 28 cores, with only the quick compiler, at 430 writes and 4,600 reads a second (`bench/mate-faults`). Cells are each run, in ms.

| | Sign-in p99 | Write p50 | Write p99 |
|---|---|---|---|
| Before | 36, 32 | 31, 36 | 56, 62 |
| Leases fitted only to the round trip | 87, 118, 79 | 46, 55, 45 | 117, 147, 103 |

The median round trip stays short there while its tail grows, so leases lapsed and servers were named laggards for load alone. Both now follow the time for which a server usually shows a change before it is common.
A server that lags sees little of that wait, so it cannot lengthen its own lease. The run that was to confirm this met an overloaded host, and says nothing. In the simulator, with stalling stores and the flat tree, the fit costs about a third of the gain:

| A lease is at least | Write p50, p90, p99 | Wait for leases, p99 | Write p99 at 200 µs an event |
|---|---|---|---|
| Four round trips | 15.6, 28.0, 48.0 | 11.6 | 226 |
| And one round | 16.4, 30.3, 49.4 | 9.3 | 281 |
| **And two rounds** | 19.8, 40.9, 65.8 | 3.3 | 205 |

Two rounds were kept, since an overload must not get worse. The last column fell to 111 (and to 121, 124, 132, 137 and 278 with other seeds) once a swamped server was no longer taken for a [straggler](stragglers.md): relieving the others had made the root look like one.

`bench read-back --in-flight` ran on six servers through a rolling upgrade from 0.7.0 and afterwards, with 246 pauses of 10 to 300 ms, a quarter of them of two servers. None of 155,556 answers was stale.
In the 50 s after the upgrade, 23 requests failed, against 5 without a panel in one like run. Their result codes were not recorded.

**The fit was later tried on real servers.** Seven shared three cores of a busy host, with only the quick compiler, and the builds took turns. Cells are each run, in ms. No request failed and no answer was wrong. Each run of today's code logged two lists of members, and the others one to four.
The first row of each load is the code from before the panel and the flat tree. It alone had start-up caches.

| Writes a second | | Sign-in p99 | Write p50 | Write p99 |
|---|---|---|---|---|
| 160 | Before | 140, 58, 131 | 52, 34, 53 | 218, 126, 181 |
| | Today, with the panel switched off | 183, 193, 112 | 53, 42, 39 | 246, 246, 158 |
| | Today | 193, 144, 80 | 54, 49, 38 | 281, 217, 121 |
| 200 | Before | 250, 533, 453 | 47, 107, 72 | 391, 1,253, 512 |
| | Today | 586, 688, 549 | 76, 77, 65 | 877, 1,352, 590 |

The medians are alike, and switching the panel off gains nothing at the lower load. But today's write p99 was the higher one in five of six pairs. Runs of one build differ by as much, and the cause had not been traced. [A later look](what-a-round-waits-for.md#overload) found one, and changed the fit.

## What stands in the way

- The target for the fleet is the WAN's round trip and 15 ms at the median, and it is missed. A round of 20 ms includes the mates' own syncs, witnesses and waits for the WAN. With nearly no lease, the simulator's p99 was still 37 ms.
- A server that loses half of its time still takes 60 ms for a read. Asking three in place of sixteen did not change that, so it is the floor that it waits for: it must show what the site has saved. It also asks for no new floor while one is unmet, and a write there proves itself current twice.
- A stall or a change of the panel at a WAN cut held up reads. That is [mostly fixed](bugs/a-stall-at-a-wan-cut-holds-up-reads.md).
- A site of up to three keeps leases of 100 ms.

## What lost, and wrong guesses

| Idea | Finding |
|---|---|
| Lapsing alone is most of the gain | Only while a server stalls whole. See the second table. |
| Renewals that ride on reports | 4% more messages and the same times. Renewals on one beat already share the panel's wake-ups. |
| The gatherers as the panel, so that it needs no `Laggards` message | The busiest server had over half as many messages again. |
| A fixed panel, changed with the list of members | Not built. Losing two of the three would stop the site until a rescue, and a server that reaches most members but not those two could never answer. |
| Renewals relayed by the gatherer to all members | Not built. Four hops use up a lease of 20 ms on those machines. |
| Referrals of 200 ms | If two of the panel die, writes wait 250 ms, and the manual promises 200. Referrals also shrink while a change waits, so that a slow panel, which takes 75 ms to find, costs no more. |
| A length that moves by a quarter of a millisecond at each grant | It took seconds to follow an overload. It now moves by an eighth of itself. |
| Rarer renewals help a site that is short of processors | At 200 µs an event, write p50 fell from 95 to 77 ms, but p99 rose from under 200 to 386. The relieved servers reported more often, and the gatherers' own clients paid. A gatherer that is overdue for half of its time now takes a report from each server every 30 ms, which gave 76 and 196. |
