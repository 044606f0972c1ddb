# Merging a backlog once, and early

## The problem

In [a loaded site of 23](where-the-time-goes.md), a reverted server saved a write after 28 to 34 s, against a target of 15. Its source offered 2.2 GB in 184 layers, which alone take 18 s.
Then it spent 7 to 10 s more with its cores full. Eleven minutes after the heal, every server was still merging those same layers.

All figures here were measured by a model. Unless another size is given, they are of the real 43M changes of `bench backlog` for 40M entries, with uniform keys, replayed into a store that has only a small base.
That gives the fleet's bytes, on five cores of a busy machine.

## What the bytes are

Each kind of row and key was written again as a file of its own. The first column is from four replayed layers, and the second from one merged layer of the older half. Both are scaled to 43M changes.

| MB | Unmerged | Merged, older half | What it is made of |
|---|---|---|---|
| Password resets | 1,257 | 965 | 48 random bytes, and 11 or 12 for the ID, the stamp, a description and a time |
| New devices' rows | 138 | 143 | 22 bytes, of which 13 are a random name and serial number |
| Deletes' rows | 20 | 21 | A stamp |
| Group edits, rows and keys | 88 | 66 | A stamp and two IDs |
| Former names | 169 | 175 | Four keys a delete, with the name once and two hashes of it |
| Substring lists | 286 | 38 | 44 bytes a device |
| Names and other keys | 272 | 35 | The name twice more, the serial number, the UUID and the SID |
| **All layers** | **2,242** | **1,523** | The newer layers keep more keys and resets |

We had expected provenance and origins to be the waste. No layer has provenance, and an origin takes 8.3 bits, which is its entropy.
**A third of the bytes are values that later changes have beaten:** 5.8M resets, and the keys of 4.3M deleted devices. The surviving hashes alone are 752 MB.

So the codec was not the cause. The sources had not merged, for three reasons:

- One thread did all large merges, with half a core under load.
- A merge did not strip while there were over 32 layers, so every byte was written twice.
- **The layers of one mount never stripped each other.** "Newer" went by USN, and they all end at one. So a server that had fetched unmerged layers went on offering beaten values until it dropped them.

## Options

| Option | Verdict |
|---|---|
| **Merge all due runs side by side, each stripped as it is merged** | Chosen. 354 levels and 2,242 MB became 13 and 1,523, in 185 s on four cores, for 680 s of processor time. The oldest run is a quarter of all, and sets the time. |
| Merge a whole mount into one layer | Not built. It needs no stripping, but one thread would write all of it, and a server that has half of the backlog would fetch all. |
| **Store a USN less its trend with time, and a SID without its entry's number** | Chosen: 1,523 MB became 1,474, which is 0.4 s. The generator's rate is constant, so real USNs fit their line less well. |
| Number the IDs in keys by their rank in the layer | Not built. It would save about 80 MB of merged layers (computed), and cost each substring search a lookup an ID. Most of that is the generator's: it deals RIDs to its 320 servers in turn, where real ones have pools of 2,048. |
| Keep a column's only form out of arrays, and compare keys by their first word | No gain: a merge took 34.5 and 26.1 s against 35.4 and 26.0, and a lookup 19 to 24 µs against 21 to 25. The profile is flat. Not kept. |
| Leave out the keys, and let the receiver make them | Not built. They are a fifth of merged layers, or 2.5 s. A replay makes them for microseconds each, which is far longer on four cores. |
| Serve at once, and read missing pages from the source | Not built: see below. |

### Why a server still waits for all bytes

Pages have their own checksums, so reading them from the source would be easy, and a server could open after the directories and names, in about 4 s (computed).
But a mount says that this disk holds the changes. Witnesses confirm by it, journals are trimmed by it, and other servers fetch from it. A server with holes could do none of that, so it would need a second kind of vector.
And the missing pages exist only at servers that have not merged since. If the source died, a server that had already answered would have to shut its port and begin again.
It would pass the probe while it depended on another server for most sign-ins. We would not call that caught up.

## After the last bytes

The fleet's samples of a reverted server showed what filled its cores before its first write.

| What | Cores | Now |
|---|---|---|
| The survey of a second mount, which asked 184 layers for each name | 1.1 to 1.7 | It would ask 13, and the changes made meanwhile now join the first mount |
| Merges, which began at the gate above 48 layers | 0.6 to 0.9 | Only layers that a server made itself count there. The others wait until it has served for 5 s. |
| The fold, whose first stage copied former names without a rest | 0.1, and a part of the writer's 0.4 | It waits for those 5 s and for the merges, and that stage rests like the others |
| `HeldNumbers` | 0.3 to 0.5, for 3 s | Unchanged. An add that needs a number waits for it. |

With layers arriving at 117 MB/s, into a store of 4M entries, the survey took 8.5 s of processor time for the merged ones and 19.7 for the unmerged. In both it ended within 0.1 s of the last file.

A merge of one mount's layers also writes no file of dates now, since all its rows have the mount's. That spares each read of such a row a second page.

## On the rig

A quarter of everything: 10M entries, 10.75M changes and a link of 250 Mbit/s, so the transfer takes as long as at full size. The server has a quarter of the checking to do in that time.
Each source had four cores, and the two took 3,000 writes a second. They were stopped as soon as one had replayed the backlog, and the first revert came some 25 s after their restart.
The two builds ran at the same time, on 16 cores each. The new one also has the changes made meanwhile in its first mount.

| | Seconds to a saved write | MB offered | Layers | From 97% of the bytes to the write, s |
|---|---|---|---|---|
| 2f31f53d | 20.7, 19.6 | 505, 501 | 68, 45 | 1.4, 0.9 |
| 00132609 | **15.7, 14.7, 13.9** | 375, 363, 356 | 17, 16, 15 | 1.0, 0.7, 0.7 |

The old build's third run did not fit into the time. In both first runs the sources were cold and overloaded, with a write p99 of seconds before the revert. The old ones failed 4,412 writes during it, and the new ones none.

These runs did not check every entry. One with 1M entries and 5M changes did, after two reverts, and found all promises kept.
At full size, we killed a store in the middle of its merges and let it go on. Its 25.9M rows and 2.15M live names then had the same digest as the unmerged layers.

## What stands in the way

- **1,474 MB take 12.4 s,** and the bytes begin after 1.2 to 1.9 s. So 15 s leaves about a second for the last steps, which in a loaded site of 23 take several round trips of 100 ms or more. That was not measured here.
- **A server that has just replayed a backlog still offers it unmerged,** for two to three minutes at full size. Whoever fetches then must merge too, and a loaded server may have only half a core for those 680 s.

## The aftermath

Folding 4.3M changes into 4M entries took 79 s of processor time, with compaction and the compiler, and no method had over 5% of it. So four hours take 700 s or more, which no loaded server has to spare within 15 minutes.
The fold filled all cores but one until it ended. So that rule alone kept a server far above its usual load, and [cost lookups 4 ms at p99](aftermath-of-a-mount.md#how-much-upkeep-may-take).

But there is no hurry once the layers are merged. An uncached lookup over 17 layers [took 98 to 115 µs, against 62 to 70](rejoin-at-the-links-speed.md#what-each-change-gained-by-itself), and a server at peak has a dozen anyway.
**So merges still take all cores but one, and the fold takes only what leaves half of them idle.** At peak it pays two changes for each that arrives, and it ends after the peak. Its price is 1.5 GB of disk for longer, and more work lost in a restart.
This rule follows from those earlier figures. We did not measure it under a fleet's load.
