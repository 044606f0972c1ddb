# The first trials of the new design on many machines

[The questions](trial-steps.md#the-questions-that-need-many-machines) were how a site of 23 behaves when each server has its own cores, and whether 320 servers carry the hospital's load.
A third came later: does a four-hour heal fill a line that has a real delay? The kernel of our one machine cannot delay packets.

The machines were virtual and shared their hosts. At any time a few lost 25 to 50% of their time to other tenants. Their network is a tunnel that takes about half a core of each.
Every figure is from one run. Clients used StartTLS, gave up after 2 s, and recorded every answer.

## A site of 23 beside one of 3

Each server had 4 cores. The load was 3,000 writes a second in all, and 625 reads a second on each server. The figures are the large site's, in ms.

| Build | Keys | Write p50, p99 | Sign-in p50, p99 | Bare round trip p50, p99 |
|---|---|---|---|---|
| `b7b4804a`, replacing fast hashes | Zipf | 49, 144 | 17, 209 | 3, 18 |
| `6f8aba8f`, with a pause that grew with the site's wait | Zipf | 90, 206 | 11, 136 | 3, 12 |
| The same | Uniform | 91, 180 | 14, 146 | 4, 12 |
| Without that pause | Uniform | 48, 133 | 22, 142 | 6, 19 |

- The first run found that replacing `{SSHA}` by Argon2id ran flat out and took 0.57 core. It is now paced.
- The growing pause [fed on itself](rounds-when-processors-are-short.md). One machine could not show that, because it had no cores to spare either way.
- Sign-ins waited with uniform keys too, [for their groups' other members](reads-of-busy-groups.md).
- Five variants of the rounds each got one run of 15 s. A flat tree seemed to win, with a sign-in p99 of 49 ms against 142. That was a wrong reading: another variant got the same, and all tails followed the bare round trip's. Variants need alternating runs here too.

After the second build's heal, revert and 23 clones, all five promises were kept over 1,049,102 saved writes, and 49 servers held the same 5,569,054 entries.

## 320 servers in 14 sites

The build was `47dcf28f`, with 1M entries and Zipf keys. Three servers shared each machine of 8 cores. Two regions of seven sites were 40 ms apart. The load was 3,000 writes and 203,000 reads a second.

| | Steady, 25 s | Through the faults, 160 s |
|---|---|---|
| Failed sign-ins and lookups | 0 | 0 |
| Writes with an unknown outcome | 0, and 48 in the warm-up | 795 |
| Sign-in p50 and p99, ms | 8 and 963 | 8 and 101 |
| Sign-in p99 in the worst 5 s, ms | 2,605 | 2,212 |
| The same by site: best, median, worst | 23; 62; 2,753 | 44; 161; 2,343 |
| Write p50 and p99, ms | 30 and 121 | 33 and 252 |
| Bare round trip p50 and p99, ms | 2 and 12 | 2 and 11 |
| Cores of the median server | 0.91 | 0.95 |

| Fault | Seconds until a saved write |
|---|---|
| Three reverts, about two minutes behind | 2.0, 2.3, 1.5 |
| 30 clones, over all sites | Median 5.0, last 12.1 |
| A killed site starts again, under load | Median 6.7, last 10.5 |
| All 350 servers are killed and started, with no load | Median 4.6, last 7.9 |

A site that was cut off for 25 s had caught up 9.9 s after the heal. All five promises were kept over 734,996 saved writes, and 350 servers held the same entries.

### What it left to explain or fix

- **The seconds of tail are one site's, also in the steady run.** Its clients shared four cores with the count of all servers' traffic, that machine was the busiest, and no server logged a request of over 0.9 s.
  So the count is the likely cause, but that was not proved. The next trial should give it a machine of its own.
- Of the 795 unknown writes, 668 were in the site that was cut off. It waits 5 s before it saves alone, and its clients waited 2. The killed site had 124.
- Without faults, seven sites had a sign-in p99 of 23 to 32 ms in their worst 5 s. The others had 93 ms or more. Slow requests mostly waited for a round or a lease.
- The count gave 1.02 copies of each change into the worst site, but 12.8 crossings on the worst link. We guessed that a site had changed its parent, but it was [the counter's fault](the-fleet-at-full-size.md#the-128-crossings-were-the-counters).
- One voter had 298 links just after the start of all servers.

## A four-hour heal over a real delay

Two sites of three machines were 40 ms apart, on a line of 1 Gbit/s. They had 20M entries, the most that their disks could import. The site that healed took 215 writes and 2,100 reads a second.

All three servers mounted 43.2M changes within 21 ms of each other, and the heal took **28.6 s**. No request failed, and no answer was wrong.

- The source had only just taken in the backlog, so it sent 78 layers of 1,745 MB, where merged ones take 1,320.
- They came at 63 MB/s, which is half of the line. A seed within one site was no faster there, so the tunnel is the likelier limit than the delay. That was not checked.
- In the worst 5 s, sign-in p99 was 0.9 s and write p99 1.2 s. The slowest writes waited for their stamps just after the mount.
