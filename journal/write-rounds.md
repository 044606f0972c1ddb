# What a write costs its site

**Status:** replaced by [A site's members, their leases, and one vector for each round](site-members-and-rounds.md).

## The problem

With [two sites](saved-in-two-sites.md) of 23 servers 40 ms apart, write p99 was about 100 ms against a target of 60, and the cluster saved 13,300 writes a second against 30,000.
The simulator, where processors cost nothing, gave 56 ms. Nobody knew what the machines allowed, or where the time went.

All figures here are single runs on four-core virtual machines, whose network runs through tunnels on their own cores. We had four sets of machines, and they differ
more than most of the changes do, so compare only within a table. On some machines the host took up to 1.7 of the 4 cores.

## The floor

A small C program sent 64 bytes along the shortest path that any design with leases can have: writer, gateway, other site, gateway, all 23 servers, writer. It had no TLS, disk, store or client.

| 215 messages a second | Median, ms | p99, ms |
|---|---|---|
| First set of machines | 53 to 57 | 65 to 80 |
| Second set | 46 to 47 | 64 to 66 |
| Third set | 45 to 46 | 55 to 60 |
| First set, when only the writer hears the confirmation | 41 to 46 | 45 to 50 |

The ranges are over the writers that we read, each with 40 to 100 samples. A client adds a round trip, with a median of 2 ms and a p99 of 7. So **60 ms is out of reach on these machines**
for anything that waits for 23 servers. The slowest of 23 hops is the tail of one hop, and here that tail is long.

## Where the cost was

At 215 writes a second a server used 1.4 to 2.4 cores, and nearly all of it moved packets. Every change was hurried down the tree and round the ring, each copy was synced and confirmed,
and every confirmation was passed to every neighbour. At full load, each server logged hundreds of times that another was late.

## What was kept

| Change | Why | Its gain |
|---|---|---|
| While a write waits 30 ms or more for another site, only the tree is hurried | The ring's copies have the whole round trip. They go on the beat, and the tree gets a head start on them. | A leaf sends 1,530 packets a second, against 2,500 with everything hurried. About 880 of those are for leases. |
| Marks, and news of the other site that another path brings first, wait for a packet that is leaving anyway | Nobody can show the write yet. | Included above. Two marks in three share a packet. |
| Pauses grow with the square root of the load: 1 ms at 430 changes a second in a site of 23, 5 at 3,000, 16 at 30,000 | A round costs the same whatever it carries. | Not measured apart. Within a factor of 2.5, the constant made no difference that we could see. |
| A second WAN link does not take over the anchor by a hair | See below. | Simulated p99 at 215 a second: 54 ms became 44. |
| Live writes from another site wait only for what is confirmed and not yet shown | See below. | Not measured apart. |
| A WAN parent is followed for 300 ms after its successor is chosen | The new link takes over two round trips to confirm anything. | The slowest simulated write of a heal: 105 ms became 86. |
| A reader that is late again and again is left out for longer, up to 3.2 s, and logged once | It was taken back after 200 ms, and held up every writer again. | Write p99 at 1,500 a second: 241 ms became 196, as medians of the three runs below. About 450 log lines a server in a run became about 40, on other machines. |

**The anchor.** The next choice of remote witness confirms too, as far as it happens to know a server's journal. That is a hop sooner than the word from the site's root, so the
anchor changed, and spread round the ring. A server can take its parent's word for the parent's own changes only under a common anchor. So it waited up to another round trip, and every
writer waited for it. This was there before, and the simulator had shown it all along: we had taken its p99 for jitter.

**Admission.** The limit on the unapplied tail counted writes that were waiting for the WAN. Once a stream was a single message behind, it counted as a backlog, with a tighter limit. Each site then
held back the changes that the other was waiting to have confirmed. A stream now stays live until it is 4,096 changes behind, and a live WAN stream has a window of 2 MB.

**Leaving late readers out for longer.** We suspected this rule of doing harm. At 1,500 writes a second in each site, write p99 was 231 and 236 ms on the third set, and lookup p99 55 and 58.
On the second set, before the rule, they were 144 to 172 and about 20. A reader that is left out must ask before each answer, so keeping it out might have added load.

So we ran both ways in turn on a fourth set. The other build had `LONGEST_PROBATION_MILLIS` equal to `PROBATION_MILLIS`, and no other change.
Each run had a new cluster of two sites of 23, with 1,500 writes and 14,000 reads a second in each. It measured 20 s, after 22 to 29 s of warm-up. Times are in ms.

| Run | Left out for | Write median | Write p99 | Lookup median | Lookup p99 | Sign-in p99 | Bare round trip p99 | Cores a server, mean |
|---|---|---|---|---|---|---|---|---|
| 1 | Up to 3.2 s | 89 | 200 | 4.5 | 45 | 104 | 25 | 2.2 |
| 2 | 200 ms | 93 | 241 | 3.4 | 62 | 124 | 11 | 2.3 |
| 3 | Up to 3.2 s | 87 | 186 | 3.0 | 30 | 60 | 10 | 2.4 |
| 4 | 200 ms | 95 | 241 | 3.8 | 67 | 137 | 14 | 2.5 |
| 5 | Up to 3.2 s | 92 | 196 | 4.3 | 36 | 75 | 17 | 2.5 |
| 6 | 200 ms | 86 | 205 | 3.5 | 42 | 78 | 10 | 2.6 |

The guess was wrong, and the rule stays. With it, the tails of writes, lookups and sign-ins were shorter in each pair, and the servers used no more processor time. No request failed, and no answer was wrong.
Three pairs give the direction but hardly the size: the last pair is close. Lookup medians were higher with the rule in runs 1 and 5, where the bare round trip was slower too.

Neither build came near the second set's figures. The machines may explain that, or another change made since. We did not run that older build here.

## What lost

**A flat tree** (the commit "Send a site's writes in rounds from its root, and the rest on the beat"). In a calm site every server followed the root, which saves up to four hops. Under the old rules
it had looked decisive: median and p99 fell from 102 and 187 ms to 83 and 132 on the first set. With the changes above, most of that was gone. On the third set, in turns of 8 s under one load:

| | Median, ms | p99, ms | Packets a second from the root |
|---|---|---|---|
| Flat | 64 | 108 | 9,600 |
| Flat, with longer pauses | 66 | 122 | |
| Five children to a parent, longer pauses | 67 | 113 | 3,800 |
| The same, and witnesses confirm at once (kept) | 66 | 90 | 3,500 |
| The same, with everything hurried | 66 | 109 | |

The root spent a core more than the others, and in one run lookups had a p99 of 30 ms. It also needed a second shape for backlogs and floods, and a rule for changing between them.
On a network where packets are cheap it might win by a few hops, which would then be a fraction of a millisecond.

**Confirmations on the beat** saved a tenth of a leaf's packets, and lost, as the table shows. A reader is seldom held up by its witness, but one of 23 often is.

**Pacing the reports of what a reader shows** changed nothing at full load, where they already follow the gateway's rounds.

**Not built: promising by the clock.** A reader could promise to show a write by a certain time, or else stop answering. The writer would then wait for nobody after the round trip, and the floor
would be the table's last row. But the tail moves to the reads, which are far more numerous, and must stay within 5% of 0.3.0's.

## Where the time goes now

These are means on the third set, at 215 writes a second, from when a write was stamped.

| Until | ms |
|---|---|
| The gateway has its confirmation, for a write of its own | 43 to 44 |
| A leaf has it | 47 to 52 |
| The leaf shows the write | 48 to 54 |
| The slowest server of the site has said that it does | 58 to 68 |

On the second set, whose far site had three servers, a first version of these changes took the median from about 70 ms to about 63, and the p99 from about 105 to about 90. Two later turns of that run had 101 and 124.
With three servers in one site, p99 went from 26 ms to 24 at 215 writes a second, and from 60 to 46 at 3,000. The rate with two sites rose to 29,600, but that has more sessions and cores behind it than the 13,300 had,
and cheaper compaction too.

[Scale](figures-of-0.5.0.md#two-sites) has all the results. What is left is the slowest of 23 machines, and three things make one slow: its host, compaction, and young collections, which stop each server for
2 to 6 ms every two seconds.

At full load the rate is the number of clients over the time that a write takes, and that time is set by the slowest machine. On the third set 0.3.0 saved over 52,000 writes a second,
because no server there waits for another to keep up. A profile at 22,000 a second gave, in cores: compaction 0.55, applying 0.45, LDAP 0.4, the tunnel 0.4, peer links 0.3 and the replica's thread 0.2.

## What to try next

- Leases are now over half of a server's packets, at any rate of writes. Asking in the same packet as granting would save about a sixth of them, and gathering them along the tree most of them.
- At 1,500 writes a second in each site, write p99 is twice what it is at 215, or more. Leaving late readers out for longer is not the cause. Find out why readers are late at that rate.
- A single site of 23 has a median of 40 ms. Nothing hides its witnesses' round trip, so everything is still hurried there.
- Nothing slows clients that offer more than the site can save. At an offered 30,000 a second, pipelined, the sites saved 28,400, 1.3% of the writes timed out, and both sites came to count as cut off.

## The way to a near site

On separate machines, a write in a site of 23 spent 22 to 26 ms waiting for a second site that was 3 ms away. From a leaf that is six hops and a sync, and it also waited for up to two pauses.
A server shows a round only after its own earlier writes have made the same trip, so each write pays for it twice.

Simulated, with 23 servers beside 3, and 3,000 writes a second. Each cell has the median and p99 of a write in ms, from one run.

| | A hop of 1.2 ms | A hop of 2.5 ms |
|---|---|---|
| Before | 22.9, 29.1 | 42.7, 57.5 |
| Each server on the way syncs at once | 22.8, 29.0 | |
| And the root sends ahead of its round | 20.8, 27.2 | 39.8, 50.0 |
| And no other server pauses | 19.2, 25.6 | 35.9, 43.6 |
| Only a flat tree | 17.4, 22.6 | 26.4, 33.8 |

The fourth row took 15 to 30% more turns, and was kept with a quarter of a pause at the other servers. The flat tree is quickest, but at 30,000 writes a second its root would fill a link of 1 Gbit/s (computed).
