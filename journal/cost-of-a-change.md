# What a change costs a serving server

**Status:** partly replaced by [Layers as the store's upper levels](layers-in-the-store.md).

## The problem

At 3,000 changes a second the store took 0.35 to 0.4 of a core on every server: about half to apply, a third to tidy, and the rest to flush and
compact. That is over 100 µs a change, and a catch-up does the applying in 10. The profile was flat.

## It is the cold, not the work

One process, the same changes at the same rate, in batches of different sizes (one run each, shared cores):

| Changes in a batch | 3 | 30 | 300 | 1,500 |
|---|---|---|---|---|
| CPU of the applying thread, µs a change | 55 | 41 | 13 | 12 |

A thread that sleeps between batches finds the processor's caches empty. Huge pages for the heap and for `malloc` changed nothing
(63.7 µs against 64.0, in batches of 15).

| Option | Outcome |
|---|---|
| Let the core gather replicated changes for 40 or 50 ms | Not built. It would save about 0.05 core, and spend most of the 100 ms in which a reset must be in force. |
| Answer reads from an overlay, and write to RocksDB ten times a second | Not built. The keys must still be made and filed at once, so by the profile 55 µs would become about 35, for a second sorted structure under every scan. |
| Tidy once a minute, in spells of 1,024 entries and not 32 (5d79d12) | 41 µs a change became about 30. A minute holds too few repeats. |
| Tidy when writes pause, or two million changes wait (c14768c) | Chosen. Nothing during a peak of up to eleven minutes, and about 20 µs a change afterwards (1M entries, uniform keys). |

So the work is partly saved, where a round meets an entry several times, and otherwise moved to when cores are free. At 40M entries
with uniform keys little is saved: rounds of 500,000 there cost 60 to 80 µs a change. Putting it off needed two additions. One append in 256 has its entry
folded out of turn, which bounds a hot record without counting anything. And the log, which stands in for the index of `modifyTimestamp`, is entered at
the right second and no longer read from its start.

## Who waits for whom

Background threads took a lock for each of their writes, and a checkpoint for a seed held it through a flush and several syncs. A holder that
lost its core held up every client's write. Now the applying thread makes all writes, and the others hand theirs over in slices. A serving server's
checkpoint takes no turn at all, since RocksDB's atomic flush already makes it consistent. Each flush also cleared about 3 MB of new filters while writes waited; they are
a fifth of that now.

The store alone on two reserved cores, Zipf keys, batches of 6, the third half-minute of one run each:

| | 00a0859 | a1bbae7 |
|---|---|---|
| Cores | 0.37 | 0.18 |
| of which applying; tidying; flushes and compaction | 0.18; 0.14; 0.05 | 0.14; 0.003; 0.04 |
| Time to apply, p99 and p99.9, ms | 2.7, 4.2 | 0.6, 1.9 |

The half-minute before had 0.35 against 0.20 without cache warming, and a p99 of 2.4 against 1.7 ms. A peak that outlasts the backlog adds about 0.06 core. We
had hoped for several times less, and got half.

Flushes and compaction are also held to 96 MB/s while serving, because the journal's slowest syncs followed bursts of other writes. We had no disk to
ourselves on which to measure that.
