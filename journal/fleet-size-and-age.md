# What grows with the fleet, and with its age

All figures are single runs on a busy host.

## A thousand servers

The simulator had not founded 320 servers after 7 CPU-minutes, and never finished 1,000. Profiles showed no one cause. We changed the following in groups, so the shares are of a profile, and not gains by themselves.

| What | Share | Now |
|---|---|---|
| Each link's test for voters in reach walked all links | Known before | Once a turn. |
| Each test for a deputy walked all lists | 8% | The lists are kept by site. |
| Until a site had members, each server gathered reports on every origin from every mate | 19% of a founding | Nobody gathers before there is a list. |
| Each pull sent the heads of all recent runs | Not measured | A link's later pulls send those that have moved. |
| Each review measured the floor by walking all origins | 16% at rest | Only when there are enough origins for it to be too long. |
| Each link's pulse had its own timer, and woke its receiver | Not measured | Pulses fall on multiples of their period, and wait for the beat. |
| The checker tested each cause of each change on each server | 6%, and cubic | Causes are ranges. A bit set for each change came first, and filled the heap in the tests of long cuts. |
| The simulator took one turn for each message, and decoded a copy for each receiver | 16% in comparing run names alone | Above 100 servers it gathers events and shares messages. |

| `simulate scale` | Result |
|---|---|
| `steady --servers 1000 --sites 50 --seconds 1 --rest 5` | Founded and loaded in 6.4 minutes. |
| The same with the usual 45 s of rest, in two regions | 14.5 minutes. Writes took 10 ms (p99 23) and crossed 49 links 49.00 times. The busiest server had 57 links. |
| 320 servers start at once after a power cut | All serve within 1 s of simulated time, with 52 links each on average. |
| The same, with new tokens on all but one | Within 3 s, with 146 links each. |

The runs of 1,000 used the parallel collector, huge pages and a heap of 16 to 20 GB. Simulated time counts almost no CPU, and no start of a process.

### Idle links, and vectors at rest

A turn still walked all links about a dozen times, although only five or so of a server's 24 carry changes. A voter had 319 for 10 s after a mass start.

| Change | Gain |
|---|---|
| A turn walks only the links with a duty, a stream or news. All are visited once a pulse, so a missed wake-up costs time and nothing else. | With 230 servers, a second of load took 19.2 s of CPU against 24.9. The next two changes were in the same build. |
| A link's note of positions comes every second for each hundred servers. One change anywhere moves every server's position, so notes had grown with the square. | With 230 servers settling, 2.2 KB a second against 3.3. |
| A spare link compares no heads with a server whose journal is held already. | No heads at rest. They had been 0.7 KB a second with 320 servers. |
| A young run closes idle links after a quarter of its age. | With 200 servers, the most links at one fell from 199 to 53 within 3 s of the start. |
| Lists of wards and of unheard servers are kept apart from the others. | 3% and 1% of two profiles. |
| A large simulation flushes its stores less often. Each flush made a summary. | 8% of a founding of 1,000. |

Two ideas lost:

- **The voter closes its surplus links.** It cannot see that the other end keeps one on purpose, so those would be dialled again and again. Not built.
- **No leases for control records.** Any change that waits 30 ms for the WAN makes a server renew all its leases for half a second, and at rest those were about half of all messages.
  We limited that to clients' writes. A story of a strict site then failed, with a read that got no answer in a cut. We took the change back without finding why.

The rest of the profile is flat, and a turn costs about 60 µs. Founding 1,000 servers took 143 s of CPU on a busy host. The whole of `steady --servers 1000 --sites 50` later took 11.5 minutes there, under a profiler, so the aim of ten is missed.
After [one more saving](cost-of-a-turn.md#large-clusters) it took 15.1 minutes on a busier host. Both runs used 11.7 minutes of CPU, and we never had a quiet machine for it.
Half of its thread's time is founding and rest. A second of load costs about 57 s with 1,000 servers and 18 with 320, which is in proportion. The founding takes about six times as long.
Running the servers' turns on several cores is the next step. It needs every effect on the world and its checkers to be queued.

What still grows with the fleet:

- Every gate and every claim asks the voters directly. So during a mass start, and for a second or two after it, a voter has a link to every server. Passing votes along the tree would end that.
- When the whole fleet is reverted, so has [each deputy](bugs/every-gate-lists-the-fleet.md#what-is-left).
- A vector has an entry for each server. A link's first pull and a lease's first grant carry one.
- A site's first member visits each other site once a minute.

## Ten years

`simulate scale routine` plays weeks. Each has a revert for every hundred servers, two clones, one of them discarded, a leaver, and a name that is removed and used again. Dead machines drop packets.

| | 12 servers, new | After 500 weeks | 320 servers, new | After 8 weeks |
|---|---|---|---|---|
| A start answers, ms | 169 | 169 | 183 | 175 |
| A revert saves an add, ms | 293 | 318 | 318 | 335 |
| A read after a pause, ms | 0.2 | 0.2 | 1.2 | 3.1 |
| Idle bytes a second | 593 | 682 | 7,914 | 12,966 |
| Summary, KB | 6 | 405 | 102 | 110 |
| Free ID pools | 99.9% | 91.9% | 99.9% | 99.9% |

The rise in idle bytes most likely came from the spare links' heads, which name up to two runs for each server. They are no longer sent at rest.

A large cluster now plays 16 weeks at once, and each figure is the median of five servers. 112 weeks of 320 servers took 15 minutes of CPU, in a build that had the withdrawn change to leases.

| 320 servers | New | After 112 weeks |
|---|---|---|
| A start answers, ms | 190 | 182 |
| A revert saves an add, ms | 309 | 305 |
| A read after a pause, ms | 17 | 40 |
| Idle bytes a second | 2,758 | 31,224 |
| Summary, KB | 98 | 196 |
| Free ID pools | 99.9% | 99.7% |

The old cluster was not at rest: changes were still flowing, and so were lists of unheard mates. We take those for discarded clones that were still expiring, one every 0.7 s.
The trial now waits for that.

Idle bytes still doubled in 30 weeks of 40 servers, from 763 to 1,484 a second. That was the measure again. It counted for 10 s, which is less than some periods, and a minute gave 746 and 995.
Most of the rest was pulls, with no new change anywhere. The trial keeps its journal for 100 s, so a server may ask the voters about a trim every 5 s, and it had rested for only 45. After 120 s the figures were 742 and 786.

| With that measure | 40 servers, new | After 500 weeks | 320 servers, new | After 500 weeks |
|---|---|---|---|---|
| A start answers, ms | 181 | 173 | 213 | 216 |
| A revert saves an add, ms | 293 | 292 | 302 | 304 |
| A read after a pause, ms | 15.0 | 9.6 | 17.1 | 17.9 |
| Free ID pools | 99.9% | 97.1% | 99.9% | 99.2% |
| Idle bytes a second | 718 | 950 | 1,420 | 2,041 |
| Of those, pulses | 495 | 644 | 825 | 1,052 |
| Summary, KB | 16 | 361 | 103 | 502 |

Starts, rejoins, reads and the ID space stay within 20%. The trial does not measure a server's memory. The two columns for 320 are from two processes with one seed, and the old one took 66 minutes and all of a 24 GB heap.
Idle bytes rise by a third or more, which we did not trace. By reading, a pulse's USN gets longer, and a pull names up to two runs for each server.
Most old servers are also clones, to each of which the leading voter keeps a link, because the trial shortens their expiry to 2 s.

For real servers, `simulate age` wrote a harsher decade into a lab of three: 175,000 runs, 15,000 expired clones and 340,000 used pools.
A start took about 2 s before and after, with more noise than difference. Resident memory after a start rose from 173 to 208 MB.
In a cold process, reading such a summary took 55 ms more for the runs, about 100 for the clones and 15 for the pools.

The roster now keeps its active servers apart, so a gate's turn no longer walks every server that ever was. Hash maps in place of sorted ones did not shorten the reading.
Expired clones cannot simply be forgotten, since one may return with changes that a purge must wait for. Leaving their rows in the summary's bytes, like those of retired runs, is the next step.

## The idle server's memory

An idle server's resident memory had risen from 275 to 420 MB in 100 weeks of routine. We played 30 weeks beside one, with native memory tracking.

| Weeks | 0 | 10 | 20 | 30 | After a forced collection, at 40 |
|---|---|---|---|---|---|
| Anonymous memory, MB | 134 | 302 | 312 | 317 | 203 |
| Committed heap, MB | 82 | 298 | 298 | 298 | 98 |
| Compiled code, MB | 14 | 24 | 27 | 30 | 30 |

Nothing leaks: the live heap stayed near 30 MB. The collector grows the heap in a busy moment, and shrinks it only after a marking, which an idle server never starts.
`-XX:G1PeriodicGCInterval=120000` did nothing. It counts from the last collection of any kind, and an idle server allocates 1.7 MB a second, which fills that young generation in about 100 s.
A period of 45 s fires only when the heap is large and the server idle. The price is that the next peak must grow the heap again, as after a start. We did not measure that.

Five real servers then played 30 weeks, each with a revert and a discarded clone whose address dropped packets. `simulate age` added 4,000 runs, 1,000 clones and 12,000 pools.

| Resident, MB | New | 30 weeks | After the generated decade | Three minutes later |
|---|---|---|---|---|
| With the period | 355 | 402 | 459, with a heap of 1,052 | 415, with a heap of 120 |
| Without, on a server whose heap happened not to grow | 345 | 402 | 410 | 410 |

The dead clones stalled no read: after 1.5 s of rest, the slowest of 15 took 52 ms before and 23 ms after. Starts and rejoins took 0.4 to 2.1 s throughout, and the host was too busy to show a change of 20%.

## 500 weeks on real servers

Five real servers with 20,000 entries played 500 weeks in 48 minutes. Each week had a revert, two clones at new addresses, a leaver, and a server that was emptied and took its old name again.
One clone, the leaver and that server were removed, which also replaced the cluster secret. No step failed. The clocks did not skip, so no clone expired and no tombstone was purged.

The aged lab and a new one were then restarted on eight quiet cores, and measured in turns. These are medians of nine.

| | New | After 500 weeks | |
|---|---|---|---|
| A start answers, ms | 546 (422 to 641) | 599 (507 to 746) | +10% |
| A revert saves an add, ms | 536 (453 to 668) | 652 (514 to 751) | **+22%** |
| A read, ms | 0.106 | 0.107 | |
| The first read after a rest, ms | 2.2 | 2.6 | +19% |
| Resident after a start, MB | 257 | 266 | +4% |
| Free ID pools | 99.7% | 94.9% | |
| Summary, KB | 5 | 700 | |

The rejoin misses the target of 20%, though within the noise. Besides the summary, the secret's certificate had grown to its limit of 24 KB. We did not find out which costs the time.

One server was never restarted. At rest it had 350 MB when new, 434 after 20 weeks (both in labs of their own), and **637 after 500**. The one that took the writes and commands had 370, 409 and 726.
A forced collection freed 49 MB, and trimming the native heap 62 more. Its live heap was 40 MB. During the routine that had reached 125 MB with 400 parsed certificates, which looked like a leak, but they went by themselves at rest.
Looking for their holder did find a real one: over HTTPS, the admin client kept a TLS context for every secret that it had ever used.
