# The replica's thread reads and writes its links

## The problem

A server woke about 10,000 times a second, and its links and its replica took up to half of its processor time. Little of that was work on changes.
A message woke a link's thread, which decoded it and woke the replica. The answer woke the link's thread again. That is three wake-ups where one is needed, and each finds the processor's caches cold.
On a busy host each also waits for a core, at every hop of a round.

[An earlier look](wake-ups.md) had not built the remedy, because it would take decoding off its own thread in a catch-up.

## The design

Netty's `ManualIoEventLoop` is an event loop that its owner turns by hand. The replica's thread now waits in it, where it used to park. After each turn it writes what the turn has flushed.
Messages still pass through the queue of events, and only between turns, so the protocol sees no difference. One that can wait for the beat is read without a turn.

Three kinds of work stay on the links' own two threads:

| What | Why |
|---|---|
| Dialling, the handshake and the greeting | They are slow, and a probe must be answered while the replica hangs. TLS also draws its randomness there, in threads that end with the run. |
| All links, until the server serves | The gate has a backlog to admit, and a rejoin must not get slower. |
| A link for a second after a burst or a frame of 64 KB | A backlog or a photo would hold up turns. At the peak of writes the second thread is worth more than its wake-ups cost. |

A link moves at a flush. It first sends all that it has been given, and later writes are held until it has arrived, so their order stands.

## What it gains

Commit 7a35bae1 ran beside the same with this change, each on half of a machine of 32 cores. They changed halves between the three runs.
Eight servers in two sites shared 14 cores, with 100,000 entries, 1,500 writes and 2,500 reads a second, and no delay between the sites. Each run measured 10 to 12 s after 52.

| The mean server | Before | After |
|---|---|---|
| Cores for the replica and the links | 0.51, 0.63, 0.61 | 0.43, 0.50, 0.50 |
| Cores in all, with compilers that were still at work | 1.53, 1.39, 1.41 | 1.39, 1.24, 1.29 |
| Wake-ups a second | 8,300, 11,000, 10,200 | 5,500, 6,000, 6,100 |
| Write p50, ms | 21.9, 9.2, 10.6 | 12.1, 7.4, 7.4 |
| Write p99, ms | 134, 81, 27 | 49, 28, 126 |
| Sign-in p99, ms | 55, 157, 8 | 55, 8, 281 |
| Peak writes on three servers of four cores, thousands a second | 28.5, 34.0, 35.5 | 33.3, 38.6, 35.9 |

The long tails of the last two runs fell on the same half of the machine, whichever build ran there. We did not find their cause.
At the peak the links stayed on their own threads, as intended, so we take the last row for noise.

## What it costs

A site's root now sends to all its mates from one thread, where it had two. With 24 mates the last one hears about half a millisecond later, by our estimate. No site of that size was run.
