# A write's way through a large site

## The problem

On separate machines, a write in a site of 23 took 64 ms, though the next site was 6 ms away: 11 at home, 21 for the second site and 32 for the round. The aim is the WAN's round trip and 15 ms.
In the trial at full size, one WAN link also carried each change 2.58 times, and nobody knew why.

## The count

A server shows its journal in order, and only what is off site. So when a change reaches it, it first has to wait for the write that it took itself a moment before. Every write pays for the way out twice.

| Step | Five children to a parent | All follow the root |
|---|---|---|
| From the writer to the root | 2 hops, and two quarters of a pause | 1 hop, and a quarter |
| The root's next round | Up to a pause, which is 5 ms at 3,000 changes a second | The same |
| Down to the last mate | 2 hops | 1 hop |
| That mate's own last write, to the root | 2 hops | 1 hop |
| Out, synced in the other site, and back | Up to half a pause, the round trip and a sync | The same |
| The confirmation, down to that mate | 2 hops | 1 hop |
| It applies, reports, and the gatherer tells the writer | 2 hops | 2 hops |
| **All** | **10 hops** | **6 hops** |

The syncs at home and the witnesses' round trips lie beside the trip to the other site, and cost nothing while that takes over two hops.

## What each change gains

All figures are simulated, from one run each, and repeat exactly. A site of 23 lies beside one of 3. A hop takes 1.2 ms, a sync 1 ms and an event 15 µs of processor, and clients read everywhere.
Of 3,000 writes a second, the large site takes 215 under the *usual* load, and 2,400 under the *heavy* one. Each row adds to the one before.

| 6 ms between sites | Usual: p50, p99 | Heavy: p50, p99 | Heavy: turns and packets a second, median server | Packets at the busiest: usual, heavy |
|---|---|---|---|---|
| Before | 18.5, 23.8 | 22.9, 28.4 | 3,690 and 2,830 | 6,000, 12,300 |
| All follow the root | 15.2, 19.8 | 18.1, 21.6 | 3,260 and 2,440 | 14,700, 21,500 |
| Only whole messages are confirmed | 15.2, 19.6 | 18.1, 21.5 | 2,920 and 2,240 | 11,700, 15,600 |
| The tree gets a head start on the ring | 15.0, 19.7 | 18.1, 21.4 | 2,680 and 1,770 | 11,600, 15,000 |
| Other sites' changes wait a whole beat for a round | 15.0, 19.7 | 18.2, 21.6 | 2,720 and 1,770 | 11,100, 14,700 |

With 40 ms between sites, the medians went from 53.3 to 51.5 and from 61.1 to 54.3.

- **All follow the root.** This had [lost before](write-rounds.md#what-lost), with a far site and a root that sent a packet for every confirmation. A stalled mate now also holds up no children.
- **Whole messages.** The root told every child of each confirmation, though a child can use one only if it covers all of a message.
- **The head start.** A write reached the writer's witness before the root's round did. The witness then began a round of its own, and its own trip to the root. That rule existed for long lines, and now holds for any busy site that waits for another.
  A single site does without it, since there the ring has to carry the writes when the root stalls.
- **The beat.** We had expected much of this one. Other sites' changes were already sent on the beat, and the site's own rounds come more often than that. It saves one round in fifteen.

**The cost** is at the root, which sends each change 22 times and not 7. That fills 1 Gbit/s at about 30,000 changes a second (computed), and a photo of 1 MB takes 180 ms to leave it. A site of over 25 gets a second level.

The root also hears every write by itself, where five parents had gathered them. `WriteDelayTest` gives each event 200 µs, and write p99 there rose from under 200 ms to 636.
So a server now sends at most two messages for each of its parent's, and one while the parent reports lost time. Two cost 0.2 ms under the heavy load. Always sending one cost 1.4 ms, and always two left that p99 at 257.
In so overloaded a site each root soon counts as lagging, as it did before. The second in which the role moves then has a p99 of about 350 ms, against 190.

**A race that this uncovered.** When one server of a site of two loses packets, each may try to drop the other. If the sick one wins, its mate depends on it, and conditional writes stall for seconds.
That happened in 1 of 40 seeds before, and in 9 with fewer confirmations on the line. We first blamed the new rule for roots that lag, which made no difference.
A server now leaves an urgent drop to the others from its first second of lost packets, and not only once it lags. That leaves 3 of 40, in which it acts before it knows.

## What lost

These were switches in a working copy, which are a line each.

| 6 ms between sites | Usual: p50, and turns at the median server | Heavy |
|---|---|---|
| **As kept, with a pause of 5 ms** | 15.0 and 2,110 | 18.2 and 2,720 |
| A pause of 1 ms | 13.0 and 3,070 | 15.9 and 7,760 |
| A pause of 9 ms | 17.7 and 1,640 | 21.1 and 1,970 |
| A round goes early, to share a packet with a confirmation | 14.6 and 2,220 | 17.2 and 3,320 |
| Apply before the other site has confirmed (unsafe as tried) | 12.3 and 2,110 | 15.1 and 2,690 |

**A longer pause cannot hide behind the WAN.** A round's last change must be off site before any of the round is shown, so half of the pause is added to every write at any distance.

**Applying early** is the only way to lay the round beside the WAN's trip. It could be made safe, by holding each answer that depends on an unconfirmed change, as answers are held for the round.
But it gains only 3 ms, and 5.5 at 40 ms, because the witnesses' round trip then comes to the fore. In return a read of a busy entry, and every long search, would wait for the WAN.
Session tokens, feeds, read-only servers and the voters' questions also rest on the store holding only what is saved.

## The second copies on the WAN

We simulated 14 sites at 500 writes a second while 56 servers joined, and 6 sites of 5 for the other rows.

| Suspect | Copies into the worst site |
|---|---|
| None | 1.01 |
| The cluster grows, which we had blamed | 4.5 for the five seconds of the gates, and then 1.01 |
| Two conditional writes a second | 1.12 |
| **A site's root loses 59% of its time, or stops for 0.1 to 0.3 s every two seconds** | **2.15, for as long as that lasts** |

The trial had a machine of each kind, but its records do not say whether they were roots. A root that [lags](holders-that-lag.md) is passed over, so the next server takes a WAN parent. The old root has no elder to follow, and kept its own.
Each further elder that lags adds a copy. A server that lags now follows any fit mate before it looks outside, which gives 1.02. No circle can last, since nobody follows a server that lags.

## Why this is safe

No [safety rule](../docs/safety-rules.md) changes, and no message. Any parent's stream is in journal order, whoever the parent is. A confirmation says what it said before, and is only sent less often or later.
Each server chooses its parent by itself, among its elders unless it lags, so old and new releases form one tree.
