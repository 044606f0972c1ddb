# Draining a backlog beside clients

**Status:** partly replaced by [A site mounts together](a-site-mounts-together.md).

## The problem

Four servers in two sites, 5M changes to apply on each, 60,000 reads and 3,000 writes a second. Version 0.2.0 was level in 50 to 58 s, but
reads queued for 5 to 15 s and one run failed 10,306 sign-ins. We had guessed that the apply threads took the network threads' cores, and
meant to lower their priority. That would have made it worse.

**Method.** A stopped lab with 2M changes on each side, restored for each run, with each thread's running and waiting time read every 4 s
and a profile. The deadline was shortened so that the drain counted as late, and the load had no adds or deletes. Each server had four
reserved cores of a host that was busy to a varying degree. All figures are single runs, and only those from one run or from neighbouring runs compare well.

## The cause was two waits

The servers used 3.0 to 3.7 of their 4 cores, and the network threads only one. Yet the median sign-in took 126 ms.

**A session waited for its own token.** Half of all searches were started from `Session.resume`. A read's token names the batch that is being
written, because the read may have seen it. The session's next request then waited until that batch was applied. In a drain a batch is nearly
always under way, so a session made one request a batch, about 60 a second, and 256 sessions had to make 30,000.

The wait bought nothing. A plain connection has no token, and already relies on the store never showing a later read less than an earlier one
saw. So an own token now passes at once (`12716569`), and sign-in p99 went from 983 ms to 28. Review found that grants and rules were cached by versions
that rose only after the batch. That gap had been open to plain connections too, and `Version` closes it. A new schema still takes effect a moment
after its entry can be read.

**A late drain's tail was too long.** It doubled to 8,192, and the overdraft doubles that, so a write took 200 ms. The 256 writing sessions of a site carry
1,500 writes a second only below 170 ms. Past that they queue without bound, and with them the reads for the history, which count as lookups. The 1.5 s that
[admission.md](admission.md) blamed on moving sessions was this too: with the queue gone, a session's first write after a move takes at most 80 ms more than others at p99.

| Tail, with the token fixed | Changes a second | Write p50; p99, ms | Sign-in p99, ms |
|---|---|---|---|
| 25 ms | 53,000 to 63,000 | 41; 142 | 30 |
| 45 ms, and no tidying | 62,000 to 71,000 | 72; 210 | 23 |
| 8,192 | 74,000 to 82,000 | 1,253; 4,817 | 28 |

A late drain now gets 4,096. Later we tried 6,144 with batches twice as large, in one site against the other: 69,000 a second against 62,000, and that
run's write p99 was 3.2 s.

## Making the store faster

The one writing thread is the limit. Half of its time is RocksDB's skip list and a quarter the cache, both mostly waiting for memory. The store alone, serving,
with a warm cache and a real journal in batches of 970:

| | Changes a second | CPU of all threads, µs a change |
|---|---|---|
| 0.2.0 | 87,000 | 27 |
| No tidying | 90,000, 97,000 | 27, 26 |
| and `malloc` on huge pages (not kept) | 94,000 | 27 |
| and cached records dropped, not folded, unless they were loaded lately | 110,000; 126,000 in a calmer minute | 20; 16 |
| and the index keys written ahead by another thread, in that minute | 148,000 | 17 |

Index keys may be stale anyway, so early ones are harmless, provided that the janitor cannot remove one before its entry follows. Both writes are therefore one turn of the
writer. We expected twice that gain, having taken the entries' share of the skip list for the index's. In the cluster it gave 120,000 against 109,000, with
a write p99 of 139 ms and a sign-in p99 of 23.

Folding a backlog's repeated writes to one key was not built. A batch holds 10 ms of a backlog and has few repeats; a window of seconds would have
to show as one, and clients' writes would wait behind it.

## The real trial is harder than the model of it

On an idle machine at `2b3b35d3`, no sign-in failed, sign-in p99 was 29 ms and write p99 202 ms. But it took **72 s**, at 73,000 changes a second. Version 0.2.0 had been
faster by not serving its reads.

The trial writes its backlog flat out, with no reads. Each write puts its entry into the cache's ring again, so five million of them push out every index term, and the
shift change begins cold. Reads then missed 10,000 times a second, and the network threads took 2.0 cores where our restored lab's took 1.1. Nothing was idle.

| Tried | Result |
|---|---|
| Fold every cached record after all, in one site | Misses 7,500 a second against 10,000, but 71,000 changes against 77,000. A record now counts as recent for an eighth of the ring, not for 8 MB. |
| Do not pin the network threads in a drain | The writer's waiting fell from 0.37 of the time to 0.23, and the rate rose from 78,000 to 87,000. The other site rose nearly as much a few seconds later, so the gain is unsure. Kept. |
| Stop a pull over the WAN when the far server drops this one as its witness | In sites of two, both servers pull the whole backlog. Simulated, crossings fell only from 1.86 to 1.64, and we did not find out why. Not kept. |

With the first two (`834f5d41`), on another idle machine, the trial took 70.5 s, with a sign-in p99 of 50 ms and a write p99 of 332. That is no gain, and the tails are
worse, though one run cannot say which change did it. Pinning again is the first thing to try.

A backlog of 1.8M, as after a ten-minute cut, leaves the cache warm. It was level in 13.3 s, with a sign-in p99 of 13 ms and a write p99 of 106. Under all 201,000 reads a
second, which nearly fill these four servers, it took 22.2 s (`2b3b35d3`), and sign-in p99 was 191 ms.

## What is left

- Keep terms and names in a ring of their own, where changes cannot push them out. Their misses were a sixth of the network threads' time.
- The replica's thread decodes every change of a backlog for the write checks, and rescans them at each trim: 0.1 of a core.
- In a site of two, each server tries every far server as its second witness in turn, and again every 30 s, though none can keep up before the drain ends.
