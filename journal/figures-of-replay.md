# The figures of catching up by replay

**Status:** replaced by [Catching up by mounting a peer's layers](mounting-layers.md).

The manual had these while a server replayed its backlog and tidied afterwards, up to release 0.5.0. [Layers](mounting-layers.md) have replaced both.

## Rejoining

This is the time from the start of a reverted server's process until a client's first add is saved, after StartTLS and a bind.

| Changes behind | Seconds | Runs | Floor, s (computed) |
|---|---|---|---|
| About 200,000, a minute at peak | **3.6** | 6 | 0.8 |
| 1.8M, ten minutes at peak | **13** | 3 | 1.3 |

The times are medians, and [hours behind](#hours-behind) has the long backlogs. Their hosts were shared and busy: a minute behind took 2.7 to 4.8 s, as it did with 0.3.0,
and ten minutes took 8.4 to 14.4 s. They had two servers in the other site.
The floor is 0.7 s for a cold start, plus 44 bytes a change over the link.

| Method | |
|---|---|
| Machines | Four virtual machines with 4 cores (one source had 8), each capped at 1 Gbit/s and 250 MiB/s of disk. Their network tunnels used part of those cores. |
| Sites | Three servers in one, and one in another 40 ms away. |
| Servers | 10M entries, 3 GB of heap, `cache-size = 3G`. The reverted server's page cache was dropped. |
| Load | `ratchet bench shift --writes 3000 --reads 10000 --sessions 256` |

A short catch-up is limited by the CPU, since the JVM has not yet compiled the code.

Among 46 servers with 200,000 entries, one was reverted 931,763 changes that had come over LDAP. With a warm cache it served
after 3.5 s. No answer was wrong, and its contents matched those of two other replicas.

In another run, a site of three servers was 31.6M changes behind, with no caps and no load. All three served after 49 s, and the backlog crossed the WAN once.

### Hours behind

The machines' disks cannot hold 40M entries, so this trial has half the size and half the target: 20M entries, 21.5M [generated changes](../docs/bench.md#a-long-backlog), and 12.5 s.
Clients' writes had added 1M to 3.5M more. 

| Keys | Median, s | Fastest, s | Slowest, s | Runs |
|---|---|---|---|---|
| Zipf | **34.9** | 34.1 | 36.9 | 3 |
| Uniform | **60.9** | 57.5 | 63.3 | 4 |

The two rows are from different machines. The second machine's host was busy, and all its work took about 1.6 times as much CPU time as an hour earlier. Then, builds with the same store had served after 31 to 42 s on it.
One more run there had not served after 71 s, while the host took a fifth of its cores' time.

| Method | |
|---|---|
| Machines | Virtual machines with 4 cores, each capped at 1 Gbit/s and 250 MiB/s of disk. Their network tunnels used part of those cores. |
| Sites | Three servers in one, and one in another 40 ms away. |
| Servers | 3 GB of heap and `cache-size = 3G`. The reverted server's page cache was dropped. |
| Load on the other three | `ratchet bench shift --starttls --writes 3000 --reads 10000 --sessions 512` |

The limit is the reverted server's CPU, which was about 90% busy. Its disk alone would allow 14 s. The [journal](rounds-from-bytes.md) has the profile.

No answer was wrong. With each kind of keys, the reverted server and a source were read whole. They were equal, and held all that the backlog must leave.
The sources were overloaded, since they were still tidying the same backlog and began with cold caches. Their sign-in p99 was 0.3 to 9 s.

Release 0.3.0 was compared in turns on one machine, with 4M entries, 4.3M changes with uniform keys, idle sources, warm files and no caps. The reverted server had four cores.

| Release | Median, s | Fastest, s | Slowest, s | Runs |
|---|---|---|---|---|
| 0.3.0 | 15.9 | 15.4 | 16.4 | 3 |
| This one | 9.2 | 8.4 | 9.8 | 3 |

### Thirty clones

Thirty clones started in the same second, each on its own machine as above, with 1M entries.

| Changes behind | The first saved an add, s | The median, s | The last, s |
|---|---|---|---|
| 1.03M | 5.4 | **9.0** | **12.4** |
| 1.17M | 7.3 | **9.6** | **12.6** |

What the clones cost their sources' clients is not measured: the load was timing out before they started.

### A heal

A site of three was cut off from another three, which were given a generated backlog. The time runs from the heal until all six servers show a marker from each.
The latencies are p99s, just before the heal and during it. Each row is one run, and the answers were checked.

| Servers | Behind | Load a second | Time, s | Writes before, ms | Writes during, ms | Sign-ins before, ms | Sign-ins during, ms |
|---|---|---|---|---|---|---|---|
| Separate machines | 10M | 1,500 writes and 5,000 reads in each site | 80 | 119 | 602 | 116 | 498 |
| Separate machines | 43M | 300 writes and 2,000 reads in the site that heals, until 3 minutes in | 237 | 27 | 500 | 26 | 569 |
| One machine | 10M | 3,000 writes and 10,000 reads in all | 48 | 19 | 165 | 9 | 26 |
| The same again, but one site had run out of IDs | 10M | The same, and that site's adds failed | 57 | | | 19 | 76 |
| The same with 0.3.0 | 10M | The same | 89 | | 66 | | 11 |

The separate machines had four cores each, 10M entries, the caps above and 40 ms between the sites. The clients' load alone took about three of those cores in the first row, and that run came
before the last changes to thread priorities and compaction. On the one machine each server had four cores of an AMD EPYC and 2M entries, with no caps and no delay. The separate machines' backlogs had {SSHA} hashes as long as Argon2id ones.

The targets for clients are **missed** too: a sign-in p99 that at most doubles, and writes that take at most 25 ms more. Writes pause for 0.1 to 0.5 s each time a round is shown.
With cores to spare, promise 2's 60 s cover about 12M changes, or an hour of a cut at peak.

## Sustained writes

Each write leaves tidying to be done later, and that bounds the rate that a server can keep up. These are single runs on 4-core virtual machines
with 8 GB of memory and disks capped at 250 MiB/s. Each had 2 GB of heap and `cache-size = 1G`, and the keys were uniform.

**Over LDAP**, four servers in one site held 20M entries. `ratchet bench shift --feeds 8 --reads 500 --sessions 64` sent the writes over StartTLS.
The links were capped at 1 Gbit/s, and their tunnels took about half a core of each server. No answer was wrong.

| Writes offered a second | Minutes | Saved a second | Write median, ms | Write p99, ms | Most untidied changes |
|---|---|---|---|---|---|
| 11,000 | 18 | **10,860** | 105 | **15,500** | 11M |
| 15,000 | 10 | **14,471** | 231 | **15,500** | 12M |

Neither run kept its latency flat, so no rate has been shown to hold for an hour. Writes queued until the load gave them up after 15 s.
At 15,000 the servers' cores were full while they tidied. At 11,000 some requests also got busy (51), and 1,022 writes had an unknown outcome; the cause is not known.

**The store alone** held 40M entries, and `StoreBenchmark` applied 30,000 changes a second to it. Its debt and memory stayed level, but its files grew throughout.

| | |
|---|---|
| Minutes | 60 |
| Untidied changes, at most | 19.0M |
| Time to apply, mean of each 10 s's p99, ms | 9 |
| The same in the worst 10 s, ms | 110 |
| Cores used in the last ten minutes | 2.4 |
| Memory of the process, GB | 2.0 |
| Files at the start, GB | 11.8 |
| Files at the end, GB | 22.5 |

