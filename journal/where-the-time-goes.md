# Where the time goes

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
| Three reverts were reported as never recovered, and their times were lost. | The probe searches for 100 devices by a substring before it reports, and each search took 20 s. | For the second trial it spent only 10 s on those. That weakened the check, so it was taken back. The probe still has to report its time before it searches. |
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
