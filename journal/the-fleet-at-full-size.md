# The fleet at full size

## The questions

[No trial so far](first-trials-of-the-fleet.md) had 40M entries, 320 servers and 14 sites together. One machine cannot hold even four such replicas, and its kernel cannot delay packets.

1. Do the rejoin, heal and latency targets hold with 40M entries on separate machines, with 4 cores a server, in one site of 23 beside 13 sites of 3? Do 30 clones that are four hours behind save a write within 30 s?
2. Do 320 such servers in 14 sites carry 3,000 writes and 200,000 lookups a second over all entries, with no failed sign-in and every promise kept, through reverts, 30 clones, a site's loss and a cut?

## Fitting it into the machines

Each machine has 21 GB of free disk, and the whole fleet takes over 1,200 cores. So one cluster grows in stages, and most machines are held only for the second question.

| Obstacle | What we found | What we did |
|---|---|---|
| The import was said to peak at 25 GB. | That was [scaled up from 2M entries](trial-steps.md), but scratch files are compressed only from 1.5M on. With 5M the peak was 1.8 GiB, and 1.4 stayed. The last passes need a fifth more than the result. | Nothing. We had been about to add an option for a scratch folder. The wrong figure had kept the earlier trials at 20M. |
| A server's ports followed from its place among all servers. | A site that grew moved those of all later sites. | They now follow from its site and its place there. A plan that would move a server is refused. |
| A snapshot is hard links, and a fold of 43M changes rewrites most of the files. | 9.8 GB would stay beside 15 (computed). | `discard` follows the clones at once. Servers that fold for longer keep their snapshots on another file system. |
| A copy of a folding server begins that fold again. | 258 new servers would fold during their whole trial. | `rest` waits for the folds, while the cluster is still small. |
| The last check listed every group. | That is 64M members, and the server reads an entry for each. It had never finished at 20M or 40M. | It reads the users' `memberOf`, several units at a time. With 5M entries that took about 80 s of a server's CPU, against 140. `compare` comes first and by itself, so only one site has to stay. |
| The count of traffic shared a machine with one site's clients. | That site had the worst tail. | The reporter can have a machine of its own. |
| A backlog had to come before any load. | The check would have missed writes that the backlog replaced. | It leaves out earlier requests on the backlog's own keys. The first rehearsal then reported a read that went back. In a repeat we traced it: behind the cut a session had found a membership of the earlier load, which the backlog had ended. Such reads are left out too, until the session has seen the new value. |

## A site of 23 beside 13 sites of 3

The build was `62e5794d`, with 40M entries, uniform keys, 3,000 writes a second and 625 reads a second for each server. Each server and clone had 4 cores, and two regions were 40 ms apart. Every figure is from one run.

| In the large site, ms | Steady, 40 s | Through the faults, 225 s |
|---|---|---|
| Bare round trip, p50 and p99 | 2.7 and 11 | 3.2 and 28 |
| Sign-in p50, p99, and p99 in the worst 5 s | 11, 66 and 106 | 15, 393 and 930 |
| Write p50 and p99 | 41 and 113 | 129 and 946 |
| Failed sign-ins, and writes | 0 and 0 | 0 and 77 |

| 43M changes behind | Seconds | Target |
|---|---|---|
| The site heals | 63.5 | 35 |
| A reverted server saves a write | 17.1, 21.9 and 16.4 | 20, and then 15 |
| 30 clones do | Median 28.7, last 63.6 | 30 |

So the answer to the first question is no. The sources had not merged their layers, and sent 1,776 MB where 1,320 would do. The heal's files passed down one chain of 23 servers at 36 MB/s. Seven clones had their disks in memory.

In the steady run no request failed in any site, and 0.4% of the WAN's changes were beyond one copy. A server used 1.5 cores, in a site of 3 as in that of 23, against 0.9 with 1M entries. We do not know on what, so reports now give the time by thread.
The worst tails, and a collector's pause of 117 ms, were on the three machines that lost 21 to 32% of their time to other tenants.

| Through the faults | Cause |
|---|---|
| There was one new run too many, and one disk was 99% full. | Ten servers had [copied the whole directory](bugs/replay-met-a-mount-and-copied-everything.md) while the backlog spread. Fixed. |
| 5.7 copies of each change entered one site. | Probably the server there that [never left its replay](bugs/replay-met-a-mount-and-copied-everything.md#a-server-that-never-left-its-replay) over the WAN. It was still at its gate when the run ended. |
| 1,741 writes failed in three small sites. | They [returned to the root before it had healed](bugs/sites-returned-to-a-healing-root.md). Fixed. |
| 556 sign-ins failed in two far sites, in the first minute. | Probably their clients: seven cold processes shared one machine, a bare round trip took 19 ms, and those sites' writes were quick. |
| Two sites had no clients. | Their first bind took over 2 s, which ends the load's process. Both sites had just copied or mounted gigabytes. |

The last check took 19 minutes, where 5M entries had suggested 6. It found all promises kept over 827,512 saved writes, on two replicas of the large site. **The comparison of all 62 was stopped** after 9 minutes and a quarter of the entries.

## 320 servers with 40M entries

This was a new cluster, at commit f56a805c, which lacks the fixes that the first run led to. Each server had a machine and three cores, and each site a machine for its clients.
Once three servers served in each site, the other 278 had seeded themselves within 3 minutes.

After a warm-up of 60 s we measured 30 s, with uniform keys and no fault. No answer was wrong, and no write was saved alone.

| | A second | Failed | Median, ms | p99 | p99 in the worst 5 s |
|---|---|---|---|---|---|
| Lookups | 183,561 | 0 | 5.3 | 47 | 51 |
| Sign-ins | 19,941 | 0 | 13.7 | 104 | 114 |
| Writes | 2,993 | 21 | 51 | 191 | 236 |
| A bare round trip | | | 2.7 | 20 | 26 |

- The 21 writes were given up after 2 s, all in one site. One server there had collector pauses of up to 326 ms and kept losing its lease. The worst machine lost 59% of its time to its host, and the median one 1%.
- The median server used 1.19 cores and 2.3 GB: 0.23 cores for reads that missed the cache, 0.18 for the network threads, 0.15 each for its links and the core, 0.13 to apply, 0.09 to merge, 0.08 to warm the cache and 0.06 for the journal.
  We had guessed that messages dominate. They are a quarter.
- The worst WAN link carried each change 2.58 times, against a target of 1.2, and 16% of all WAN changes were second copies. The cluster had grown only a minute before. We did not trace this.

**The second question is still open.** The run with reverts, 30 clones, a site's loss and a cut was started, but the machines' time ran out before its report was fetched, and it was lost with them.
So was the check of the promises. A trial should copy each report off its machines as soon as it is written.

## The 12.8 crossings were the counter's

The counter took the tree for a star: the site that sent most was due to pass on everything, and any other site only its own changes. Two regions give two hubs, and the second passed on 13 sites' changes where one was due.
In that run 650,901 changes crossed, of which 472 were beyond one copy for each site. A link is now due to carry what its receiver needs and no other link brought, which holds for any tree, and when a parent changes.

Through that trial's faults, 2.8 copies of each change entered the worst site. The logs show that the restarted site fetched its whole backlog from its own clones. But nine of its servers took a WAN parent in turn, until their elders served,
and every server at its gate follows the voters for a few seconds. Those live streams are the likely cause. They were not counted apart, and are still there.

## A voter's links in a mass start

One voter had 298 links for a few seconds after 350 servers started. This still grows with the fleet.

| Option | Why not |
|---|---|
| A plain start asks only its site. | The voters' answers are what shows a site that was reverted with unchanged tokens. Each run's first claim of IDs would dial them anyway. |
| One server of each site relays questions and votes. | An answer counts because the asker has pulled all that the voter held. A relayed one needs a new safety rule, and a relay that is itself at its gate. Not built. |

All 350 saved a write within 7.9 s, against a target of 30.
