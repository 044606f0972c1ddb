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
| Three reverts were reported as never recovered, and their times were lost. | The probe searches for 100 devices by a substring before it reports, and each search took 20 s. | It spends 10 s on those, and says how many it made. |
| `check` had taken 19 minutes. | It read as many units at once as its own machine had cores. Each reader only waits for a server. | It reads all units at once. The slowest server sets the time. |
| A sick server's clients could not be told from the others. | Recordings had no server. | Sign-ins and writes are also timed by the server that they began on. |

Our guess had been that `check` was short of processor time, and needed a faster parser. Its machine was more than a quarter idle.

## The second question

Written before the second trial. Do the changes to leases, a write's way, the link and the mount give on separate machines what they gave on one?
