# A heal in one mount

## The problem

A site of 23 showed a four-hour backlog after 52 s, and was current after 81. That [broke promise 2](where-the-time-goes.md#catching-up). Its logs divide the time so:

| From, s | To | What it waited for |
|---|---|---|
| 0 | 34 | The bytes. The chain formed at 150 ms a server, and carried 72 MB/s. |
| 34 | 51 | One machine, whose host took half of its time. |
| 51 | 61 | A second mount, of 141,000 changes in 11 MB. |
| 61 | 81 | A replay of 29,000 changes and of those that kept coming. Sign-ins waited 1.5 s, and writes failed. |

Reverted servers paid 1.4 to 4 s for second and third mounts. All of this was found and measured by a model.

## The changes made meanwhile

A second mount is dear for its size, since it starts a new survey. That asks each of the first mount's layers about each name, on a server that has just lost its cache.

| Option | Verdict |
|---|---|
| Stream them into memory during the fetch, and journal them behind the mount | Not built. They would still be applied one by one, and that site applied about 4,500 a second. |
| Let the source extend its offer every few seconds | Not built. The site must mount the same layers, so some server has to say which extension is the last. |
| Each server asks the one before it again as its files arrive | Not built. A slow server would hold up those behind it a second time. |
| **The first of the chain asks once more, and the others follow its news as they followed the first** | Built, as `TopUp`. |

The first server asks when its store is ready, or sooner if a quorum of its mates is, and only if its source has 10,000 changes more. Its mates hear of an offer that ends later in the same journal, and form a new chain for the further layers.
That chain ignores who still fetches the first ones. The store adds the layers to the survey that it has, whose filter already holds every name.

A server at its gate does the same by itself. So does one that its site has left behind, which asks a mate and not the other site, lest it get ahead of its mates.

A top-up is given up after 2 s without progress, or if it would bring over a quarter of the first files' bytes. What has arrived is then mounted alone, as before. It needs format 6, since a mate of 0.7.0 would mount less than the others.

### Why it is safe

1. **Nothing is promised before the mount,** which is the same single record as before. A crash or a revert in a top-up drops a fetch.
2. **The two offers make one.** It has the later one's end and heads, and the layers of both. `mount-whole-prefix` is checked on the whole of it as it is mounted.
3. **The later heads must cover the earlier ones** (`top-up-follows`). A source may answer with an offer that it is itself fetching from elsewhere, which lacks its own latest changes. The first files would then put changes into the store that the vector does not name. The simulator catches the mutant without this check.
4. **`mounts-stay-on-offer`.** Until the mount a server passes on each offer by itself, and after it the whole.
5. **Names.** A survey is told of the names that the server's own writes claim meanwhile, and used to forget them once it had checked them. A further layer could have claimed one unnoticed. They are now kept, and checked again after further layers.

## The straggler

A quorum [used to wait](a-site-mounts-together.md) for as long again as it had taken. It now goes on once no further mate has got ready for a tenth of that time, and for 2.5 s at least. In a heal's first 10 s it still waits for all.

| Option | Verdict |
|---|---|
| A short fixed wait after the quorum | Not built. The end of a chain is ready later than its middle, so sound servers would be left behind in every heal. |
| Go on without whoever says that it lags | Not built. In the trial another server lagged throughout, and was among the nine in ten that had the bytes in time. |
| **Wait while mates keep getting ready** | Built. |

The least wait was 1 s at first. The simulator then paused the source during the top-up, and the site left its own root behind, which was waiting out its 2 s.

**Promise 5 does not rest on the barrier.** A server that has mounted answers only when every other has followed or lost its lease. The straggler used to hold its clients for 2 s before it closed its port. It knows that it was left behind, and now closes as soon as its lease has run out.

## The chain

A slow server also held up all behind it, unless it fell below 16 MB/s.

| Option | Verdict |
|---|---|
| Its borrower goes to the server before it | Not built. Those two would share one link, so both would be slow. |
| A tree | Not built. Each of two children gets half of a link. |
| It gives up its fetch, lets the others form the chain again, and joins the end | Built, as `ChainPlace` (8030ed29). It won in the simulator and on the rig, [lost on real machines](bugs/a-heal-begins-again-and-again.md), and was taken out. |
| **Leave the chain as it is** | Chosen for now. |

A relay tells its borrower how much it lacks itself. The borrower gives way once its lag has grown by a tenth of the files, for a second, and only once in a heal. The lag itself will not do, since a server that starts late on a full link never makes that up.
The first server of a chain has nobody to compare itself with, so a slow one still sets the pace.

Forming the chain again met two old faults. A server that asked a mate just as that lost its source took the answer for a refusal of the whole offer, and stayed out of the heal. That showed in the new test. And, by reading, a server between two sources could delete the files that it had.

**The start.** An offer of 181 layers from 320 origins is 1.5 MB. Writing, reading and twice checking it takes 139 and 151 ms in a cold process, which is each server's 150 ms. With the 13 layers that sources now merge them into, it takes 63 ms, most of it for loading classes. We changed nothing there.

**The bytes.** We copied 1 GB between two ends in one process, on loopback.

| Variant | Processor time of the links' threads, s | Of the busiest |
|---|---|---|
| One thread sends and receives, as a relay's did | 2.6, 2.7 | The same |
| **One for each** | 1.5, 1.5 | 0.9 |
| Also reads of up to 512 kB | 1.9, 1.6 | 1.2, 1.0 |
| Also no joining of writes before TLS | 2.1, 1.9 | 1.3, 1.2 |

Those are the second and third copy of each process. Reading, writing and checking the files took 0.9 s more in each. The first row is too high for a relay, since its thread talked to itself.
So a relay needs about a third of a core at 125 MB/s, and no buffer changes that. The trial's machines had up to 18 threads waiting for four cores, where one thread's share may be less. **That this set the 72 MB/s is a guess.**

## The replay after the mount

We first blamed the cold store. But [admission](admission.md) let thousands of changes in at once, and every request of the site waited for the slowest server to apply them. It had two reasons:

- It sizes its tail by what was applied in the last tenth of a second, and counted the mount's 43M changes.
- It took a drain for late whenever a tenth of a second passed with no batch finished, and doubled the tail each time. It now goes by the drain's whole pace, from half a second on.

| The slowest write after a mount, simulated, ms | Before | Without the mount in the count | With both |
|---|---|---|---|
| 9,000 changes and 3,000 a second more, applied at 5,000 a second | 1,788 | 769 | 769 |
| Applied at 12,000 a second, with 50 ms for a round trip in the site | 1,118 | 509 | 369 |

The first row's 769 ms come at the drain's end, and the seconds before it had 320 to 370. We think that the stream's last window passes for live changes there, which may be 4,096 at once.
A site of two with a backlog of 7,000 had 933 ms with only the first correction, and under 600 with both. That is `HealTest`.

## On the rig

The rig's heal, with clients in both sites, a line of 8 Mbit/s over 40 ms, 300,000 entries and a backlog of 600,000 changes. The line is slow so that the fetch takes 20 s, as at full size.
All servers and clients shared five cores, which they saturated at times. So the runs say little about waits. Each row is one run, and the last three passed the check of every promise and entry.

| Case | Shown, s | Current, s | What happened |
|---|---|---|---|
| Before (2f31f53d), with 900 writes a second at the source | 21.5 | 24.8 | It replayed 21,000 changes. |
| Now, and a mate was reverted as it asked for the further layers | 23.0 | 23.5 | One mount, with 863 kB of further layers. The site of two waited 2 s for its lost member, and four writes failed. |
| A site of three, whose second server's connection carried 3 Mbit/s | 22.0 | 23.2 | It gave way after 4 s. That connection would have taken 45 s (computed). |
| With 150,000 changes of the site's own, at 10 Mbit/s and 1,200 writes | 18.1 | 25.4 | The site's own backlog crossed as layers in 7 s. No top-up was made. |

In the last run the later layers were 6 MB, over a quarter of the first. The source had probably merged the healing site's own changes with its new ones. At full size those would be a tenth (computed).

**A real backlog of the site's own** is 3M changes. In one more run, at 1 Gbit/s and without the last check, they crossed as 107 MB of layers, and both sites saved in two again after 13 s.
73 of the healing site's writes timed out, as 131 had in the run with 150,000. Both runs had restarted one of its servers during the cut, and the timeouts ended as the voters granted that server IDs. So we take them for its adds, but did not trace them.

## What stands in the way

- **No site of 23 was measured.** From the trial's own times we expect it to be current after about 41 s: 34 for the bytes, 3 for the straggler, and 4 for the top-up and the rest. Merged layers should take a third off the 34. The target is 25.
- **The first server's rate.** The trial's fourth server had its bytes after 30 s, so the limit lay at the chain's start. Its first server is also the site's root. We do not know whether its cores or the WAN's window held it.
- **A site's own backlog of under 100,000 changes is replayed.** The 4,700 a second were probably the receiver's pace: its store took half a core for 3,000 changes a second, over 184 layers. A real backlog of 3M goes as layers, so that rate does not apply to it.
- **A third site** must replay the same backlog before it can confirm the second's new writes. That was the wait of 2 s in the first trial, going by its logs. Fetching layers from fewer changes might end both, once a small mount is cheap. We did not try it.
