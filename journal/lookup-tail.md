# The lookup tail at half load

**Problem.** The target is a lookup p99 of 2 ms at half the flat-out rate, beside 3,000 writes a second. 0.2.0 gave 11, 97 and 12 ms, and
we blamed the collector and ordinary queueing. `cost-of-a-search.md` had tried pinning and left it out.

**Method.** The host's speed changes by the second, so variants take turns within one load: a second each for latency, and 25 ms each, in random
order, for throughput. That resolves about 1%, where separate runs differ by 15%. 1M entries on 4 reserved cores of a busy machine, unless it says idle.

## Two network threads on one core

Each network thread needs 0.7 of a core at this load. The write path's threads wake 15,000 times a second, so no core looks free for long, and Linux
often puts two network threads on one. That core falls behind until the balancer notices, tens of milliseconds later.

| Lookup p99 of a 4 s run, ms | |
|---|---|
| Free | 16.9; 21.4 |
| One to a core | 3.2; 2.1 |

Alternating each second at a slightly lower load, the worst second was 8.1 ms free and 5.1 pinned, so the harm depends on how little is spare. At 50,000 lookups a second
both were under 1 ms. That answers the old objection, that a pinned thread cannot leave a core which something else takes: threads are pinned only
while they average over 0.3 of a core, and only if there is one for each core that the process may use (f2101515). The average is over all of them,
or two servers on one machine, each with one busy connection, would pin those two to the same core.

Threads inherit a pin, and the search pool's are started by network threads, so each round sets every other thread free again.

## What is left

A warm server with nothing else to do gave 1.1 ms over 100 s, at 145,000 lookups a second. With tidying, compaction and the compiler all at work it gave 2.7 to 3.0.
`perf record --switch-events` on the four cores shows who held a core while its network thread waited over 1.2 ms. In 10 s of an overloaded run, with a backlog to tidy:

| Holder | Times | ms in all |
|---|---|---|
| Tidying | 263 | 1,141 |
| The store's writer, mostly for tidying | 210 | 673 |
| Compaction | 240 | 686 |
| The background comparison | 52 | 213 |
| A flush | 41 | 147 |
| The collector | 21 | 81 |
| The compiler | 17 | 78 |

So the collector was a wrong guess twice over. A thread that gets a core keeps it until the next 4 ms tick, whatever its priority; a priority only makes that rarer.

| Tried | Result |
|---|---|
| Short slices for the network threads | Median second 1.1 ms against 1.1, and 2.8 or 1.7 against 1.5. One run of three had a better worst second |
| Network threads at nice -3 to -6 | 0.9 to 1.0 against 1.1, and the writes' p99 up by half. It needs a privilege too |
| Tidying in spells of 64 or 16 entries, not 1,024 | 2.7 and 3.7 against 3.3. Tidying fell from 4,100 entries a second to 1,600, below the write rate |
| A young generation of 1.8 GB, not 0.6 (idle machine, just started) | 5.6 and 7.6 against 4.6 and 3.7. A third as many pauses, but probably more memory touched for the first time |
| The heap on huge pages | 3.3 with that young generation. On the busy machine two pauses in ten took 12 ms |
| Promotion at the first collection; two collector threads | 3.7; 2.5. Pauses stayed at 2 to 3.5 ms |

A pause copies about 1.6 MB, mostly the journal's recent changes, whatever the young generation's size. What would remove the rest is one queue of ready connections for
all network threads, so that a thread which waits for its core holds up one request. Netty ties a connection to a thread, so that is another transport.

## Searches and sign-ins

Of a search's 16 µs, `send` takes 57%, and a third of that is waking the generator's thread. All Java is 28%, and over a third of that is four memory misses.

- **Sign-ins at 2.0 times OpenLDAP's were probably the measurement.** Those rounds reused a directory after a shift change, which had left about a hundred Argon2id passwords. Each costs
  25 ms at its first bind, or a tenth of the case's CPU in all, and OpenLDAP's data had none. Every round now starts from an import.
- **A bind guesses its entry from the search before it** (4dcf529d), and checks the guess. The name's record was 2.7% of a sign-in here, and is a read from the store in a directory that does not fit the cache.
- A lone equality filter skips the SDK's decoder, and a search base is parsed once (51d5df5e): 2% of a search by the profile, and a sixth of its garbage. None of these three was timed on its own.
- **Sending a turn's responses in one burst**, measured properly this time: 214,000 searches a second without it, and 216,000, 210,000 and 213,000 in bursts of 3, 5 and a whole turn.
- Remembering a search base's entry would save another 1.4%. It needs a version that rises before a write shows, and `groupVersion` rises after.

## The final sitting did not bear it out

On an idle guest, with a fresh import for each run, e6c1d19b gave lookup p99s of 4.8, 13 and 3.2 ms, and 0.2.0 gave 2.9, 5.9 and 3.7. So most of 0.2.0's published tail was the reused directory, and
pinning showed no gain there. That guest's cores are slower, the load fills 95% of them, and the compiler is still at work on the write path, so there is no free core for placement to find. Two runs with
`perf record` attached queued for over 100 ms, so the table above describes overload.

Searches one at a time were 5 to 15% below 0.2.0's, and sign-ins on new connections 10%. The first came after the heap's huge pages and pause goal, and the second was there with pinning alone.
Neither was isolated. The next step is to alternate those three, one at a time, on an idle guest, and to remove pinning if it shows nothing there.

## Looking for the lost searches

The last sitting had searches 5 to 15% below 0.2.0's, and we suspected the pause goal, huge pages and pinning. On another idle guest we ran four two-server labs in turn, 3 s a case. Pinning was then
switched on and off in one process, by widening its main thread's cores.

| Thousands a second | Searches | Sign-ins on new connections |
|---|---|---|
| `e6c1d19` | 150, 158, 167, 186 | 22.1, 23.3, 22.7, 23.8 |
| No pause goal | 149, 163, 156, 176 | 23.5, 25.4, 22.4, 22.8 |
| No huge pages | 160, 183, 165, 173 | 21.2, 23.7, 24.0, 25.9 |
| 0.2.0 | 189, 164, 177, 162 | 27.2, 23.7, 20.4, 24.6 |
| Pinned | 157, 231, 202, 176, 181, 187 | 28.4, 28.1, 29.8, 21.7, 26.2, 19.2 |
| Not pinned | 206, 230, 171, 189, 184, 183 | 21.1, 20.4, 27.5, 26.6, 25.2, 23.4 |

Every difference of means is smaller than one variant's spread, so this neither confirms the loss nor explains it. It would take runs of a minute. All three settings stay.
