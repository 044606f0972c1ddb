# Where the time goes

Three trials, oldest first. [The third](#third-table-the-full-size) is at full size.

## The question

Written before any machine was borrowed. Where does the time go in 0.8.0, with a backlog of the changes that servers really write?
And do the trial's tools, so far only rehearsed on loopback, work on real machines?
One machine of 32 cores cannot tell: it saturates at 23 servers, holds at most three replicas of 40M entries, and cannot delay packets.

## The set-up

Measured by a model with [`testing/trial/run`](../docs/trial.md), on 40M entries with uniform keys. A site of 23 virtual machines of four cores stood beside two sites of 3.
Those were 6 and 40 ms away at rest, and both 40 ms away for the heal. Links carried 1 Gbit/s. Clients made 3,000 writes a second, 215 of them in the large site, and 625 reads for each server.
The full 320 servers were not run: sites do their rounds and their catching up apart, so one site shows where the time goes for a tenth of the cost.

**The hosts were noisy.** *Stolen* is the share of a machine's time that its host took. Their network is a tunnel, which took about half a core of each server's machine.

## First table: before the work on speed

Commit bf57c0ce, with [today's changes](generated-backlog.md#the-changes-that-servers-write) in the backlog. It cost 120 core-hours, and two races of lease designs beside it 63. Each row is one run unless it gives several.

| | Took | The limit | How the limit is counted |
|---|---|---|---|
| A reverted server serves, by its log | 25.0, 24.0, 25.0 s | 18.6 s | The 2,320 MB that it fetched, at 125 MB/s |
| The site shows a four-hour backlog | 44.0 s | 18.4 s | 2,300 MB at 125 MB/s |
| It also shows what was written meanwhile | 54.6 s | 18.5 s | 11 MB more |
| A write: median, and slowest 1% | 64 and 76 ms; 324 and 420 | 13 and 14 ms | The WAN's 6 ms, and two bare round trips: the client's and the site's |
| A sign-in, likewise | 15 and 19 ms; 164 and 223 | 10 and 12 ms | Three bare round trips, whose median was 3.3 and 4.1 ms, and whose p99 25 and 27 |

The shares are of the machines' cores, from `/proc/stat`, until 90% of the servers had ended the phase. *Kernel* is mostly sending and receiving.

| Phase | Half, s | 90% | Last | Computing | Kernel | Disk | Stolen | Idle | MB/s in | What it waited for |
|---|---|---|---|---|---|---|---|---|---|---|
| Heal: before the bytes | 3.4 | 5.7 | 5.8 | 23% | 23% | 1% | 21% | 32% | 18 | Each server's place in a chain of 23 |
| Heal: transfer | 40.0 | 40.5 | 40.8 | 39% | 34% | 1% | 9% | 17% | 62 | One TCP connection over 40 ms, at half of the line |
| Heal: until it is shown | 43.6 | 43.6 | 44.0 | 35% | 28% | 1% | 11% | 25% | 19 | The last bytes, and the site's last survey of them |
| Heal: the changes made meanwhile | | | 54.6 | | | | | | | A second mount, which took 7.3 s for 11 MB |
| Revert: before the bytes | 1.2 | | 1.3 | 51% | 20% | 0% | 3% | 25% | 61 | Its gate |
| Revert: transfer | 22.5 | | 23.3 | 54% | 25% | 1% | 3% | 17% | 104 | The link |
| Revert: until it serves | 25.0 | | 25.0 | 73% | 16% | 0% | 1% | 10% | 32 | A second mount |
| At rest, two runs | | | | 23, 29% | 23, 24% | 2% | 14, 16% | 37, 27% | 2 | The site's round |
| One to three minutes after the heal | | | | 66% | 25% | 0% | 6% | 3% | 2 | A core |

**Why the last were last.**

- The heal has no tail, since a site mounts together. All wait for the end of the chain, and the chain waits for the WAN.
- The slowest requests were those of the noisiest machines. Where the host stole 38 and 42%, a read took 17 and 43 ms on average, against 1.8 and 2.7 on quiet hosts. Most of that was the wait for a lease.
- A write on a quiet host took 58 and 69 ms on average: 30 and 35 for the site's round, 13 and 16 for the second site, and 6 for its witness. So it waited for others, and mostly for the slowest of its own site.

**What clients saw.** In the heal 2,596 of the large site's writes failed, because its own 60,000 changes took 13.7 s to cross. None of its sign-ins failed, but their p99 in the worst 5 s was 1,393 ms.
In one small site 35 sign-ins failed. Its servers each took 460 writes a second while they merged the backlog.
After the heal a server used 3.0 cores, against 1.3 and 1.6 at rest. `HeldNumbers.noteDeleted` took 0.52 of them, and merges 0.45.
A reverted server was short of processor time for up to two minutes after it opened. A search for a substring of 20 characters took it 18 to 26 s.

**The checks.** No answer was wrong. `check` found all five promises kept over 1,576,010 saved writes, and every entry as the backlog must leave it. It took 337 s.
We then set one password back. A second `check` named exactly that one, in 448 s on 20 servers that shared their time with other work.
**`verify` missed its five minutes.** It compared 40,000 entries a second on all 29 servers, and as many on four. We stopped it after 5M and 18M entries, so a whole pass takes 18 minutes (computed).
The servers go through each slice together, so the slowest sets the pace. On a quiet one the hashing took 1.1 cores, and two thirds of that was looking through its unmerged layers.

## What the trial's tools got wrong

| On real machines | The cause | Now |
|---|---|---|
| Twenty new machines failed `up`. | The first machine was still in the last `up`, and gave them that step's answer. | A meeting hangs up on a machine that it does not await, which then tries again. |
| Three reverts were reported as never recovered, and their times were lost. | The probe searches for 100 devices by a substring before it reports, and each search took 20 s. | For the second trial it spent only 10 s on those. That weakened the check, so it was taken back. It now reports its time before it searches. |
| `check` had taken 19 minutes. | It read as many units at once as its own machine had cores. Each reader only waits for a server. | It reads all units at once. The slowest server sets the time. |
| One machine seemed to send 1,094 MB/s. | The sample took the interface with the highest total, which changed between two samples. | It takes the one that carried most in that second. |
| A sick server's clients could not be told from the others. | Recordings had no server. | Sign-ins and writes are also timed by the server that they began on. |

Our guess had been that `check` was short of processor time, and needed a faster parser. Its machine was more than a quarter idle.

## The second question

Written before the second trial. Do the changes to leases, a write's way, the link and the mount give on separate machines what they gave on one?

## Second table: after the work on speed

Commit 3b82a4a7, on other machines, whose hosts stole less: 2 to 4% at the median, and 23 to 68% at the worst. It cost 180 core-hours.
The near site had 8 cores a server, and at rest it took all of the other 2,785 writes. The far site applied the backlog meanwhile, behind a cut.

### At rest, and beside a sick server

Two copies of the cluster shared the machines and their table files, and ran in turn, since bf57c0ce cannot read the newer layers. Each run measured 45 s, after a restart and 45 s of load.
The alternating runs had 55c994bd, which has the panel and the flat tree. The last figure of each new row is 3b82a4a7's. *Quiet* leaves out the servers and clients whose hosts stole 15% or more, and left 17 to 22 servers.

| ms | bf57c0ce | New | Target, from the same runs' bare round trips |
|---|---|---|---|
| Write p50 | 45, 43, 41 | 39, 42, 39; 40 | 21: **missed** |
| Write p99, quiet | 115, 117, 144 | 91, 92, 87; 88 | 63, 76, 113; 93: **missed** twice |
| Write p99, all | 184, 408, 156 | 163, 363, 1,589; 651 | The same: **missed** |
| Failed writes | 0, 0, 0 | 0, 0, 79; 9 | None on quiet hosts |
| Sign-in p99, quiet | 30, 34, 63 | 29, 35, 32; 30 | 37, 50, 87; 67 |
| Sign-in p99, all | 72, 171, 69 | 71, 163, 43; 221 | The same: **missed** three times |
| Bare round trip p50 | 1.7, 1.5, 1.4 | 1.6, 1.6, 1.4; 2.0 | |
| Bare round trip p99 | 17, 14, 8 | 11, 15, 27; 21 | |
| A quiet server's write waits for the round | 20, 19, 21 | 17, 18, 16; 16 | |
| For the second site | 15, 12, 13 | 8, 8, 8; 8 | |
| For its witness | 4, 4, 4 | 7, 6, 7; 6 | |
| The median server's cores | 1.22, 1.31, 1.32 | 1.43, 1.36, 1.48; 1.37 | 0.8: **missed** |

The stages count only requests of 20 ms or more. The limit of a write is 9 to 10 ms, counted as above, so it still takes four times that.
**The machines mostly wait.** They computed for 24 to 28% of their time, spent 20 to 22% in the kernel and 1% on the disk, and were idle for 42 to 47%.
The new tree and the panel took 8 ms out of the round and the WAN's trip, and the witness gave 3 back. The root now sends 10,000 packets a second, where the busiest server sent 7,000.
**No gain in cores shows at this size.** Reads that miss the cache, LDAP and the replica take 0.2 each, and links and applying 0.15 each.

In one more run of each build, three of the site's oldest servers were in turn paused for 10 s, starved for 10 s, and killed.

| ms | bf57c0ce | 3b82a4a7 |
|---|---|---|
| The spared, quiet servers' clients: write p99, and in the worst 5 s | 154 and 241 | 107 and 222, against a target of 73: **missed** |
| Their sign-in p99, likewise | 42 and 59 | 24 and 33, against 47 |
| All 20 spared servers: write p99 and sign-in p99 | 541 and 69 | 557 and 117: **missed** |
| The three struck servers: the same | 2,023 and 375 | 2,015 and 56 |
| Failed writes on struck and on spared servers | 23 and 5 | 19 and 9 |

### Catching up

Each case is one run. Its comparison is the first table, which had other machines.

| | Before | Took | The limit | Target |
|---|---|---|---|---|
| A reverted server serves, by its log | 25.0, 24.0, 25.0 s | 25.4, 23.6, 29.6 s | 18.2 s, for 2,270 MB | |
| It saves a write, from its process's start | Lost | 28.6, 28.2, 34.5 s | The same | 15, or 1.25 times the limit: **missed** |
| The last of 30 clones does | Not run | 50.3 s | The same | 30: **missed** |
| The site shows a four-hour backlog | 44.0 s | 51.7 s | 17.6 s, for 2,200 MB | |
| It also shows what was written meanwhile | 54.6 s | **81.4 s** | 17.7 s | 25: **missed** |
| Its writes that failed, in the whole load | 2,596 of 170 s | 264 of 100 s | | None: **missed** |
| Its sign-in p99 in the worst 5 s | 1,393 ms | 1,548 ms | | Twice the 358 at rest: **missed** |
| The median server's cores, during the reverts | 2.7 | 2.6 | | |
| The same, seven to eleven minutes after the mount | | 2.3, with 38.5M of 44M changes unfolded | | As at rest within 15 minutes: not seen, and at that pace **missed** |
| The quiet servers' sign-in p99 then | | 84 ms | | 1.5 times the 30 at rest: **missed** |

| Phase | Half, s | 90% | Last | Computing | Kernel | Disk | Stolen | Idle | MB/s in | What it waited for |
|---|---|---|---|---|---|---|---|---|---|---|
| Heal: before the bytes | 3.2 | 4.7 | 5.4 | 29% | 27% | 1% | 12% | 31% | 19 | Its place in the chain |
| Heal: transfer | 32.7 | 34.4 | 48.1 | 40% | 37% | 1% | 10% | 13% | 72 | The server before it |
| Heal: until it is shown | 51.6 | 51.6 | 51.7 | 24% | 25% | 1% | 9% | 40% | 4 | **One machine** |
| Heal: the changes made meanwhile | | | 81.4 | | | | | | | A second mount of 9.6 s, and then a replay |
| Reverts: before the bytes | 1.7 | | 2.0 | 38 to 47% | 19 to 23% | 1% | 1 to 4% | 32 to 35% | 35 to 43 | Its start and its gate |
| Reverts: transfer | 21.4 | | 25.0 | 50% | 30% | 1% | 3% | 17% | 95 to 115 | The link |
| Reverts: until a saved write | 28.6 | | 34.5 | 68 to 71% | 18 to 23% | 0% | 3% | 7% | 7 to 10 | Its own cores |
| Clones: before the bytes | 2.8 | 3.8 | 4.6 | 38% | 27% | 0% | 6% | 29% | 24 | Its start and its gate |
| Clones: transfer | 23.3 | 28.5 | 34.9 | 42% | 36% | 1% | 6% | 14% | 102 | The link |
| Clones: until a saved write | 31.3 | 35.6 | 50.3 | 66% | 23% | 0% | 3% | 7% | 10 | Its own cores |

**Why the last were last.** In the heal, one machine's host stole 53% of its time. It had its bytes 14 s after nine in ten had theirs, and the whole site waited for it.
The two last clones lost 35 and 20% to their hosts. The slowest revert fetched from the site's root.

## What stands in the way

1. **A site mounts together, so one slow machine sets its heal.** Without that machine's 14 s the backlog would have shown after about 38 s (computed). A heal that long then needs a second mount.
2. **The chain carries 72 MB/s.** Its machines were 13% idle, with 37% in the kernel for passing the bytes on. The WAN is no longer the limit: with no cap on its line, the near site fetched the same layers over 40 ms in 13.9 s.
3. **A rejoin spends 7 to 10 s after its last bytes,** with its cores 90% busy. The survey, merges and the compiler compete with the changes that came meanwhile. The first write took 2 to 4 s more after `serving`.
4. **Unmerged layers are 2.2 GB.** No rejoin that fetches them can take 15 s at 1 Gbit/s. These sources had 184 layers, where the first trial's had 86, probably because the backlog was applied on more cores.
5. **A write's round takes 16 ms on quiet hosts,** which is ten bare round trips. We did not trace it further.
6. **A machine that loses half of its time stays in service,** and its clients are the slowest 1% of the site.
7. **Upkeep is slow beside a full load.** Ten minutes after the heal, merges took 0.56 cores and the fold 0.07. Reads that miss the cache, and applying, still cost twice what they do at rest.

The trial also found [a site that went on saving alone](bugs/a-site-saves-alone-beside-a-reachable-site.md).

**The checks.** No answer was wrong. `check` took 443 s. It found all five promises kept over 2,849,256 saved writes and 33 reverts and clones, and every entry as the backlog must leave it.
Its two reads were shared by 29 servers, with the reverted ones and one clone. **`verify` did not finish**: under load it compared 17,000 entries a second on three servers, and we stopped it after 5M. So not every replica was compared whole.

Not measured: 320 servers, Zipf keys, a site's own backlog of 3M changes, ZGC, a server of 8 GB, a storm of connections, and clones on shared cores.

## The third question

Written before the third trial. Do 320 servers in 14 sites keep the five promises with 40M entries, under the full load and ten minutes of faults? Where does the time go there, and which of its costs grow with the fleet?
Then what gives way first at 10,000 writes a second, and 3,125 reads for each server? No smaller trial can answer the first: the tree between sites, the voters' links and the news of a new run all depend on the fleet's size.

## Third table: the full size

Commit 2f31f53d, measured by a model in one run that cost 860 core-hours. 320 servers in 14 sites held 40M entries, and took 203,000 reads and 2,978 writes a second over TLS for 630 s.
Clients and the backlog had Zipf keys, which makes the backlog's layers 840 MB and not 1,500. **Its times are therefore easier than those of the tables above.**

- Each server had a virtual machine with 3 cores. The site that healed and its clones had 4 cores and 1 Gbit/s, and the six first servers had 8 cores.
- The sites lay in two regions, 6 ms apart inside each and 40 ms between them. The network had only eight zones, so twelve sites shared theirs in pairs, with no delay between the two.
- The hosts stole 8% of the median server's time, 15% or more on 72 machines, and up to 56%. On that network a first packet to a silent peer can be late by seconds. The machines of clients and clones kept their paths open.
- The last few servers were still seeding as the run began. Most others were compacting the store that they had copied minutes before.

| Second | Fault |
|---|---|
| 40 | A site of 23 heals. It lacks 43.6M changes. |
| 150, 185, 220 | Three of its servers are reverted by four hours. |
| 260 | 30 clones of one four-hour-old image start. |
| 359 | The owner is reverted by 25 s, while three clients increment one counter. |
| 400 | A site's oldest server is paused for 10 s. |
| 432 | A voter's disk is held to 10 operations a second for 30 s. |
| 477 | A server loses power, and with it the unsynced part of its journal. Its store lay on a disk that loses nothing. |
| 520 | All 23 servers of another site are killed. They start again at 560. |

| | Took | The limit | How the limit is counted |
|---|---|---|---|
| A reverted server saves a write | 23.7, 9.7, 11.2 s | 6.8 s | 844 MB of layers at 125 MB/s |
| The last of 30 clones does | 145.7 s | 6.8 s | The same, since clones pass the files on |
| The site shows a four-hour backlog | 52.3 s | 6.7 s | 832 MB at 125 MB/s |
| It also shows what was written meanwhile | 54.8 s | 6.8 s | 11 MB more |
| The last of a killed site saves a write | 75.4 s | About 1.5 s | A process's start, and 44 MB |
| The reverted owner does | 4.1 s | About 1.5 s | The same |
| A lookup: median, and slowest 1% | 5.3 ms; 440 | 3.0 ms | A bare round trip, whose p99 was 34 |
| A sign-in, likewise | 14 ms; 655 | 9 ms | Three of them |
| A write, likewise | 82 ms; 1,524 | 12 ms | Two of them, and the WAN's 6 ms |
| A conditional write, likewise | 805 ms; 4,309 | About 90 ms | A round trip over 40 ms to every site, another to the voters, and two bare ones |

The shares are of the machines' cores, until 90% of the servers had ended the phase.

| Phase | Half, s | 90% | Last | Computing | Kernel | Disk | Stolen | Idle | MB/s in | What it waited for |
|---|---|---|---|---|---|---|---|---|---|---|
| Heal: before the bytes | 2.1 | 3.4 | 4.3 | 24% | 25% | 1% | 18% | 31% | 11 | Its place in the chain |
| Heal: transfer | 14.3 | 19.2 | 27.3 | 37% | 37% | 1% | 12% | 14% | 65 | The server before it |
| Heal: until it is shown | 24.6 | 30.2 | 52.3 | 34% | 25% | 1% | 11% | 29% | 3 | The site's last survey, and then its own replay |
| The two quick reverts: before the bytes | 0.8 | | 1.1 | 41, 49% | 18, 22% | 1% | 1% | 32, 36% | 26, 34 | Its start and its gate |
| Their transfer | 8.6 | | 8.9 | 53, 55% | 27, 29% | 1% | 2, 5% | 12, 15% | 106, 112 | The link |
| Until a saved write | 9.7 | | 11.2 | 71, 74% | 15, 17% | 0% | 3, 4% | 7, 8% | 12, 26 | Its own cores |
| Clones: before the bytes | 2.6 | 3.6 | 10.9 | 34% | 24% | 0% | 13% | 29% | 10 | Its start and its gate |
| Clones: transfer | 11.6 | 16.0 | 110.7 | 44% | 33% | 1% | 11% | 10% | 88 | The link, and its own cores |
| Clones: until a saved write | 16.0 | 23.0 | 145.7 | 61% | 24% | 1% | 7% | 8% | 7 | Its own cores |
| The killed site: before the bytes | 2.5 | 4.6 | 5.5 | 41% | 24% | 0% | 16% | 19% | 1 | Its start |
| The killed site: catching up | 12.0 | 53.7 | 71.7 | 54% | 22% | 0% | 18% | 6% | 3 | Its own cores |
| The killed site: until a saved write | 12.4 | 55.4 | 75.4 | 68% | 22% | 0% | 6% | 4% | 2 | Its own cores |
| The 291 servers of 3 cores, from second 320 to 400 | | | | 32% | 25% | 1% | 13% | 28% | 3 | The site's round |

**Why the last were last.**

- **A slower machine, in the heal.** All 23 mounted after 23 s. One then needed 29 s more for the changes made meanwhile, while its host stole half of its time.
- **A slower machine, among the clones.** The two last lost 53 and 43% to their hosts. The very last served after 47 s, and then closed its port again and again.
- **Waiting for others, in the slow revert.** It mounted after 11 s. It then spent 5 s at its gate, partly waiting for servers of other sites, 3 s on a pool of IDs, and 4 s more that we did not trace. The network's late first packets may be the cause.
- **More work, in the killed site.** Three cores had to compile, warm, catch up and serve at once. The two last also lost 44 and 48%, but the third only 6%.
- **The slowest requests were those of noisy hosts.** Twelve sites had quiet servers with quiet clients. In eleven of them, those clients' sign-in p99 was 132 to 350 ms, and in eleven their write p99 was 311 to 1,098. A write took 119 to 139 ms on average in the three sites that we looked at, and 54 to 59 of that was the site's round.

### What it had to show

| | Result | Target |
|---|---|---|
| Lost saved writes, repeated IDs, returned entries, backward reads | None, over 2,127,370 saved writes, 659,634 new IDs, 203,705 deletes and 2,471,450 watched reads | 0 |
| Servers that differ | None found. 291 of 350 were compared whole, and 59 in part | 0 |
| The counter | 1,746 increments, each with a value of its own and in order. It ended at 1,746 | |
| Converged after the heal | Half of the site in 25 s, nine in ten in 30, and the last in **52 s** | 30 s. The promise is 60 |
| Failed sign-ins | **27** of 12.6M: 20 in the minute after the heal, and 7 as the killed site came back | 0 |
| Writes given up after 2 s | **12,292** of 1.9M. About 11 a second failed even before the first fault | |
| A revert | **23.7**, 9.7 and 11.2 s | 15 s |
| The last clone | 28 within 27 s, and then **43 and 146 s** | 30 s |
| Copies of a change on the worst WAN link | **2.1 to 4.5** in five windows of 30 to 60 s, and 14 over the whole run | 1.2 |
| Copies that entered a site | 1.07 to 1.13 at the median in those windows, and **1.25 to 1.55** at the worst | |
| What the others fetch for one new identity | 105 kB at the median, and 58 MB for 330 servers, in the first 24 s | No growth with the directory |

The pause, the hung disk, the power cut and the site's loss failed no sign-in. They do not stand out from the noise in the writes.

**The extra copies come with changes of the tree.** Sites moved their WAN link 143 times in 630 s. A link that is used for a moment has few changes due, so its ratio is high. That these moves cause the copies is inferred, not traced.

**The new identity** was one server's restart with a new token, after the load. We subtracted the 14 kB a second that each server received before, and left out 19 servers that were fetching megabytes already.
The others received about 50 records more than usual, and no entry. Their traffic had not yet fallen back when we stopped. We measured only this one size of directory.

### The checks

`check` took 576 s on 20 servers, which were hashing at the same time. It found all five promises kept, and every entry as the backlog must leave it.
Two clones closed their ports during their probes' searches, so those two samples are incomplete.

**`verify` did not fit.** On 297 idle servers it compared 20,000 entries a second, which is 35 minutes. The slowest had half of a machine, and [would have needed as long by itself](comparing-over-layers.md).
So we stopped it, and had each server work out the digests of the same slices by itself. The first needed under 5 minutes, half needed 9, and 59 had not finished when the budget for it ran out after 13.
Those 59 agreed with the others as far as they had come, which was 14M to 41M of 42.3M entries.

We began `check` too early. It adds one entry on each of its servers, so 236 servers ended with one digest, and the 55 that had finished before or meanwhile with others.
The first 40.9M entries agreed across both groups, and the counts differed by those 20. The last 1.4M were compared only within each group.

### What stands in the way at full size

1. **A quarter of the servers were not ready at any moment,** 82 of 320 at the median, though the machines were 28% idle. 259 servers called themselves short of processor time, 1,040 times in all, and a few on hosts that stole under 3%. [They did serve far worse](a-quarter-not-ready.md), partly because of that verdict. Our clients ignored `/ready`, but a balancer would cut theirs off after 30 s.
2. **A write waits for its site's round,** and every site has a noisy machine. Sites stopped waiting for a late server 46,338 times, and servers changed their witnesses 5,173 times.
3. **One slow machine sets the end of a heal, of the clones and of `verify`.** Up to the 90% mark, the heal took 4.5 times its limit, and the clones 3.4 times.
4. **A conditional write waits for all 14 sites,** and so for the slowest of 14 rounds. Three clients of one counter made 3 writes a second between them.
5. **A heal goes by round trips from before the cut.** The site fetched over 40 ms, from a site that had been near when they last met, while six others were 6 ms away. We had changed the delays during the cut, which a real network seldom does.
6. **A search for a new device by a substring of its number reads 8,000 to 10,000 entries,** and took up to 29 s on a server that had just restarted.

## Past the brief's load

Commit c20c74fa, on the machines of one site of 23 from the run above, beside two sites of three with 8 cores a server. Those were 6 and 40 ms away. Each case is one run of 60 s with Zipf keys, and no answer was wrong.

| The site of 23 | 10,000 writes, and 3,125 reads for each server | The brief's load, with Argon2id behind HAProxy |
|---|---|---|
| Entries | 40M | 4M |
| Its own writes a second | 715 | 215 |
| Sign-in median and p99, ms | 29 and 2,359. On its 21 quiet hosts, 20 and 354 | 49 and 255 |
| Write median and p99, ms | 185 and 1,262 | 99 and 397 |
| Failed sign-ins, and writes | 0 and 165 | 0 and 3. In the warm-up of 55 s, 4 and about 100 |
| Servers that were ready, sampled every 5 s | 11 to 22 | 12 to 16, after the first two samples |
| The median machine: computing, kernel, disk, stolen, idle | 44, 30, 0, 7 and 18% | 44, 20, 1, 6 and 25% |
| The median server's cores | 2.16 | 1.90 |
| The most of those went to | LDAP 0.57, reads that miss the cache 0.44, the replica 0.23, applying 0.22, merges 0.18 | Hashing 0.86, the replica 0.27, LDAP 0.18, applying 0.15 |

**At the harder target the first bottleneck is processor time, and half of a server's goes to reads.** Five threads waited for a core on average, so the site's round took 108 of a write's 209 ms.
In a flight recording, RocksDB's gets and seeks were 53% of the reads that miss the cache, and packing for the cache 8%. On the network threads, sending was 11% and opening the token's file 6%. Searching the newest layer's skip list was 23% of applying.
Applying 9,700 changes a second cost only 0.05 cores more than 3,000 did. So the write rate is not what limits a large site.

**The small sites gave way first, which says little about a fleet.** Each of their servers had to take 1,550 writes a second, where one of 320 would take 31. One site's writes queued for 5.7 s at the median, and 15,817 failed. In the other, 26 sign-ins failed, and its clients' machine was overloaded.
In all, 9,706 writes a second were saved.

For Argon2id, each of three client machines ran the manual's HAProxy of that commit, with `balance leastconn`. A second site with no delay took the other 2,785 writes, already hashed. The hospital was small, so that it could share the machines with an idle cluster.
**A third to a half of the servers failed `/ready` at any moment, with a quarter of their cores idle.** The balancer then gives new clients to the rest, and closes their connections if that lasts for 30 s.

## Fourth table: a site of 23 again

Commit c20c74fa, after more work on the heal, the rejoin and the round. The set-up is that of the second table, with uniform keys, but the hosts stole more: 12% at the median, and up to 64%.
The backlog's site had three idle minutes to merge its layers, which it did not have then. Each case is one run, and no answer was wrong. With the two runs above it cost about 120 core-hours.

| | Second table | Took | The limit | Target |
|---|---|---|---|---|
| A reverted server saves a write | 28.6, 28.2, 34.5 s | 15.6 and 15.8 s | 11.6 s, for 1,450 MB | 15: **missed** narrowly |
| The site shows a four-hour backlog | 51.7 s | **77 s** for half of it, and 124 for the last | 11.4 s, for 1,429 MB | 25, and a promise of 60: **missed** |
| It also shows what was written meanwhile | 81.4 s | **142 s** | 11.5 s | |
| Its failed sign-ins and writes, in the whole load | 0 and 264 | 6 and 433 | | None: **missed** |
| At rest, the quiet servers' write: median and p99 | 40 and 88 ms | 41 and 96 ms | 11 ms | A median of 21: **missed** |
| Their sign-in p99, and a bare round trip's | 30 and 21 ms | 53 and 19 ms | | 61 |
| The median server's cores | 1.37 | 1.48 | | 0.8: **missed** |
| The same, eight minutes after the mount | 2.3 | 1.51, with 40M of 45M changes unfolded | | As at rest within 15 minutes |
| The quiet servers' sign-in p99, three to nine minutes after it | 84 ms | 79 ms | | 1.5 times that at rest |

| Phase | Half, s | 90% | Last | Computing | Kernel | Disk | Stolen | Idle | MB/s in | What it waited for |
|---|---|---|---|---|---|---|---|---|---|---|
| Reverts: before the bytes | 1.2 | | 1.4 | 47, 48% | 20, 21% | 0% | 3, 6% | 25, 28% | 34, 40 | Its start and its gate |
| Reverts: transfer | 14.0 | | 14.4 | 46, 51% | 25, 26% | 1% | 6, 7% | 17, 21% | 111, 114 | The link |
| Reverts: until a saved write | 15.6 | | 15.8 | 60, 67% | 21, 22% | 1% | 3, 7% | 8, 10% | 28, 32 | Its own cores |
| Heal: before the bytes | 4.0 | 4.6 | 5.0 | 26% | 26% | 1% | 16% | 31% | 23 | Its place in the chain |
| Heal: transfer | 71.5 | 72.8 | 91.1 | 29% | 30% | 1% | 14% | 26% | 46 | A chain that kept breaking |
| Heal: until it is shown | 76.9 | 84.3 | 123.7 | 31% | 21% | 1% | 12% | 35% | 7 | The site's last survey |
| At rest | | | | 29% | 21% | 1% | 12% | 36% | 2 | The site's round |

**A rejoin is now within 1.4 times its limit.** About 7 s of the gain come from fewer bytes, and 6 from the time after the last byte, which fell to 1.5 s.
A third revert has no time. Its host stole 64%, and its server kept closing its port, so the probe ended before the revert.

**The heal got worse,** because [servers gave way and began again](bugs/a-heal-begins-again-and-again.md). The last one's host stole 64% of its time, and the site did not wait for it.
The run at rest came a minute after the one at 10,000 writes a second, so its servers were still merging and folding for 0.27 cores. It shows no gain, and cannot rule one out.

**The checks.** `check` took 632 s on 27 servers, without the two on the worst hosts. It found nothing wrong in 2,624,069 saved writes, which include those at 10,000 a second. The heal's 60 s were missed, as above.
The servers were not compared by `verify`, and the run with Argon2id had no `check`.
