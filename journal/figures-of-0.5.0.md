# The large trials up to release 0.5.0

These figures were in the manual of 0.5.0, and "this release" is the one that each trial ran on. They were taken before layers, and before the present rules for leases and cut-off sites.
[Scale](../docs/scale.md) has today's.

## Against the targets

| Trial | Target | Result | Verdict |
|---|---|---|---|
| Bytes a change on the wire, in a backlog | 40 | 39 | Met; a generated backlog took **44** |
| Bytes a change in the journal | 45 | 39 | Met |
| Acknowledged writes lost in 20 [losses of a whole site](#two-sites-with-20m-entries) | 0 | 0 | Met |
| Stale answers within a site | 0 of 1,000,000 | 0 of 2,049,587 | Met |
| Write p99 with 40 ms between sites | 60 ms | 93 ms, at one site's usual rate | **Missed** |
| Writes a second with two sites | 30,000 | 29,600 | **Missed** narrowly |
| Searches a second beside 0.3.0's | Within 5% | [2 to 6% fewer](serving-figures-to-0.5.0.md#searches-from-the-cache) | Met, but **missed** for pipelined ones on one machine of two |
| Read latency beside 0.3.0's | Within 5% | The [median lookup](serving-figures-to-0.5.0.md#searches-from-the-cache) takes 1 to 15% longer | **Missed** on one machine of two |
| [Small writes beside photos](#large-values), p99 on separate machines | At most doubles | 2.1 times | **Missed** |
| The same on one machine | At most doubles | 1.3 times | Met |
| Sign-in p99 through faults, with 40M entries | Within 10 ms of three round trips | [0.6 to 0.9 s at half the reads and a tenth of the writes](serving-figures-to-0.5.0.md#sign-ins-through-a-revert-and-a-kill), and failures at the full load | **Missed** |
| Sign-in p99 with [320 servers](#320-servers) under faults | 10 ms | 6 s, with 1.75 cores a server and one machine starved | **Missed** |

## An empty disk

A server copied 3.6M entries (1,248 MB) from one idle source with warm files, between separate 4-core machines capped as above. In two runs that took
10.8 and 10.9 s, which is 115 MB/s, or 92% of the link. A source under load was not tried.

## Two sites

Two sites of 23 servers were 40 ms apart. Each server had a four-core virtual machine and 200,000 entries. Each site took 14,000 reads a second
over StartTLS, from `ratchet bench shift` on three more machines. The network ran through tunnels on the same cores, so a bare round trip inside a site had a median of 2 ms and
a p99 of 7 to 10 ms. Each row is one run of 15 or 20 s, except the last, which is the median of three. In those, the bare round trip had a p99 of 10 to 25 ms.

| Writes a second in each site | Write median, ms | Write p99, ms | Lookup p99, ms |
|---|---|---|---|
| 215, one site's share of the peak | 68 | **93** | 8.8 |
| 1,500 | 93 | **236** | 55 |
| 1,500, again | 91 | **231** | 58 |
| 1,500, on other machines of the same size | 89 | **196** | 36 |

The target for write p99 is 60 ms. A write waits for the WAN round trip, and then for the slowest of its site's servers. On these machines, bare messages along the shortest such path
already had a p99 of 55 to 60 ms, without the client's round trip. At 1,500 writes a second, slow servers were left out now and then. That is the likely cause of both tails, but it was not confirmed.
[The journal](write-rounds.md) shows where the time goes.

| Sessions that write flat out, with about one read for each write | Writes a second | Median, ms | p99, ms |
|---|---|---|---|
| 10,800 | **29,600** | 260 | 580 |
| 15,600 | 31,000 | 340 | 750 |

The target is 30,000. Each run was measured for 16 s, and the p99 is that of its worse half. In the second, one site counted as [cut off](../docs/sites.md#a-site-that-is-cut-off) as the load began, and we did not
record when that ended, so it does not count as meeting the target. Its 1.1M writes were all found afterwards, and each crossed the WAN 1.02 times.

Keep well below these rates. Lookups then have a median of 60 to 95 ms. When 30,000 pipelined writes a second were offered, 1.3% timed out and both sites came to count as cut off.

| Reads at 215 writes a second, ms | This release | 0.3.0 |
|---|---|---|
| Lookup median | 2.5 | 2.2 |
| Lookup p99 | 8.8 | 9.0 |
| Sign-in median (three requests) | 7.6 | 6.5 |
| Sign-in p99 | 21 | 22 |

| Fault, at 215 writes a second | Write p99 in the worse of the next two 5 s, ms | Target |
|---|---|---|
| None | 86 | 60 |
| A server is killed, and started again | **99** | 80 |
| A server is reverted | **103** | 80 |
| The root of the tree is killed, and started again | **138** | 80 |
| A server freezes for 2 s | 148 | 210 |
| The other site's first server freezes for 2 s | 206 | 210 |

No client used the servers that failed. In another run, 219 of 1,262 writes were seen on one server and then not yet on another, before their acknowledgement.
The [guarantees](../docs/guarantees.md#within-a-site) allow that.

## Two sites with 20M entries

This trial puts size, load and faults together for 650 s, and checks every answer. It was run once on this release.

| Method | |
|---|---|
| Servers | Two sites of 23, 40 ms apart. Each had four cores, 3 GB of heap and `cache-size = 3G`. The entries took 5.6 GB of each 21 GB disk. |
| Load | `bench shift` over StartTLS, with Zipf keys: 3,000 writes a second in all, and 625 reads for each server. |
| Stock clients | In each site, 32 clients of [`bench read-back`](../docs/bench.md#stale-answers-within-a-site) went through HAProxy, with the [recipe](../docs/clients.md#behind-a-load-balancer) but no PROXY header. They added about 400 writes a second in all. |
| The first 134 s | Two kills, two reverts, three freezes and two clones, among them the first server of each site. |
| The last 500 s | Every 25 s one site lost all its servers at once, each site in turn: 16 reverts and 4 power cuts. A power cut shut down each file system with no flush. |

- **All five promises were kept**, and no answer was wrong. All 46 replicas ended identical.
- **No acknowledged write was lost**, of 2,044,269.
- **No answer through HAProxy was stale**, of 2,049,587. Of those, 469,781 came during the faults of single servers.
- No lookup or sign-in failed. 8,780 writes had an unknown outcome.
- A lost site saved writes again after 3 to 7 s, on three servers that were probed each time. A reverted server took 3.5 and 5.1 s, and the slower clone 7.7 s.

| Time, ms | Median, first 134 s | p99, first 134 s | p99 in their worst 5 s | p99 while sites were lost | p99 in the worst 5 s of that |
|---|---|---|---|---|---|
| A bare TCP round trip | 3.6 | 21 | 36 | 49 | 137 |
| Lookups | 6.6 | 139 | 365 | 3,015 | 3,883 |
| Sign-ins (three requests) | 18 | 301 | **477** | 3,162 | 3,998 |
| Writes | 146 | **334** | 461 | 823 | 1,778 |

The latency targets are missed by far. The tails were as long before the first fault, with the servers' cores about 60% busy, tunnels included. Their cause was not found.
The busier WAN link carried **1.26** copies of each change before the first fault, counted under load with the warm-up. The target is 1.2.

## Large values

One client loaded 200 KB photos on one of three servers, while others made small writes. Figures are medians of three runs.

| | Write p99 alone, ms | Beside photos, ms | Photos a second |
|---|---|---|---|
| One quiet machine, four cores a server | 8.6 | 11.3 | 94 |
| Separate 4-core machines, capped as above | 19 | **39** | 33 |

## 320 servers

320 servers in 14 sites held 1M entries each. Four or five shared each 8-core virtual machine, with 1 GB of heap each. That is 1.75 cores a server, against the 4 that we [advise](../docs/scale.md#sizing), and
the cores were about 75% busy. The oldest site was 40 ms from all others. In one run of 120 s, three servers were reverted, two were killed, one froze, and three clones started.

```sh
ratchet bench shift --url SITE_URLS --fallback OTHER_URLS --starttls --ca ca.crt --password-file FILE \
    --entries 1000000 --shard I/14 --start-at T --warm-up 60 --seconds 120 \
    --writes 214.3 --reads 14285.7 --sessions 256 --threads 2 --timeout 2 --out I.rec    # one process a site
```

**All five promises were kept**, and no answer was wrong. None of 531,108 acknowledged writes was lost. Of 323 replicas, 318 were read whole and were identical. The other five had not finished.

| | A second | Failed | Median, ms | p99, ms | p99 in the worst 5 s, ms |
|---|---|---|---|---|---|
| A bare TCP round trip | | | 3.0 | 16 | 42 |
| Lookups | 180,311 | **370,796** | 5.3 | 6,029 | 6,062 |
| Sign-ins (three requests) | 19,657 | **41,405** | 15 | 6,029 | **6,062** |
| Writes | 2,996 | 104 | 133 | **479** | 2,720 |

Every failed read was in one site. A clone started there on a machine whose host then took over 40% of its CPU time. The site's sessions were then all busy, most likely with that machine's five servers,
and work was given up after 6 s. In the other 13 sites no read failed, and sign-in p99 was **78 ms to 1.7 s**, against a target of 10 ms.

A reverted server saved a write after 5.7 to 8.9 s. The median clone took 11 s, and the one on that machine 61 s.
The busiest WAN link carried **1.65** copies of each change, against a target of 1.2.

Release 0.3.0 had a sign-in p99 of 18 ms in its worst 5 s, with a three-core machine for each server. The two runs cannot be compared, so it is not known how much of the difference is the hardware's.

## One replica of 40M entries

The figures in this section were taken with release 0.3.0, and have not been repeated.

The server had 4 pinned cores of a busy 32-core machine, 3 GB of heap and `cache-size = 3G`.

| | Measured | Target |
|---|---|---|
| Import on 8 cores with 8 GB of heap, s | 244 | |
| Entries on disk after the import, GB | 11.8 | 20 |
| Resident memory at most, GB | 7.3 | 8 |
| Restart after a clean stop, s | 0.9 | 10 |
