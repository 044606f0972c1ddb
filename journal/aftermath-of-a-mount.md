# The aftermath of a large mount

**Status:** partly replaced by [Merging a backlog once, and early](merging-a-backlog-once.md).

## The problem

After a heal of 43M changes at 40M entries, servers were 90% busy, against 48% at rest. After 22 minutes, 17 of them without clients, the count of unfolded changes had not fallen.

All figures below are from a store alone, with 4M entries, on four cores of a busy machine. Each is one run.

## The fold was not stuck

- **The count moved only at a fold's end.** It is now an estimate that falls with the rows done.
- **The fold never sped up.** It worked a fifth of the time unless it had paid 100 changes for each that had arrived *since it began*. Five minutes of clients made that 90M, more than the whole debt.
- **Every real reset took the slow path.** It removes `sambaNTPassword`, which is not built in and so might have a key. The generator's resets had never done that. This was a quarter of the folding thread's time, and told long searches to look at each such entry again.

## The numbers of deleted entries

`HeldNumbers` looked up every deleted entry, through all layers and the base. Until it had finished, each add of an account or group that needs a number waited, and failed after 10 s.
The benchmark adds only devices, so it showed as load and not as failures.

| For 16M changes | Time |
|---|---|
| Look up each deleted entry | 27 s |
| Leave out the base, which keeps its keys until the fold notes them, and read the layers' rows in order | 5.7 s |
| **Also ask each part's shapes whether any row has such an attribute** | **0.4 s** |

The last row is a backlog with no new accounts. Where every part has some, each deleted entry's row must be passed over, so the time lies between the last two rows.
Keeping those keys in the layers would cost nothing at all. But older layers lack them, so it needs a mark in the format, and the reading would have to stay as well.

## How much upkeep may take

Large merges and strips were nice threads. They take the lock of the list of layers, which the writer needs, so a write could wait for a thread that had lost its core.

Now they have the ordinary priority, and rest. `SpareTime` reads the machine's idle time four times a second, and steers the rests so that one core stays idle. Merges come before the fold, since other servers fetch less from merged layers.
Each gets a tenth of a core at least. The fold gets what it needs to outrun the clients, as before. Above 32 levels a merge gets half a core: many layers make every request dearer, so clients would never leave it the time.

Strips now begin with the oldest layer, and one that saves an eighth is not followed by a rest.

We mounted 6.4M changes under 2,000 lookups and 3,000 changes a second, which took 1.3 cores at rest.

| | Cores | Lookup p99, ms | Until folded |
|---|---|---|---|
| At rest | 1.3 | 1.3 to 1.7 | |
| Before | 1.5 to 2.3 | 1.8 to 2.6 | Not done after 60 s, with no sign of progress |
| Now, merged layers | 2.5 to 3.0 | 4.5 to 7.4 | Two thirds in 120 s |
| Now, 52 unmerged layers | 2.7 to 3.0 | 3.3 to 9; 22 to 50 in the first 20 s, and once 27 | 200 s |

**So the work ends sooner, and lookups pay about 4 ms at p99 while it lasts.** That misses a limit of 1.5 times the tail at rest, where the tail at rest is so short.

| Tried for the folding thread, in turns, three times 3 s each | Lookup p99, ms |
|---|---|
| Ordinary priority | 7.5 to 8.8 |
| Yielding after every 16 entries | 6.9 to 21 |
| Nice 10 | 5.3 to 7.5 |
| The idle policy | 4.9 to 7.7 |
| Paused, while compaction goes on | 3.2 to 6.3 |

A low priority gains little, since the tail stays even when the thread is paused. We guess that busy neighbouring cores slow each other, and did not find out.

## Substring searches

A search for a new device's number took 18 to 26 s on a server with 86 layers. Each of 320 servers adds entries in ID ranges of its own, and the search sought each piece in each range in each layer.
It now reads a piece's lists from all layers in one pass, a kilobyte ahead for each level. With 52 layers it takes 0.10 s, against 0.42. With 8 it takes 0.09 s, as before.

## What stands in the way

Folding 6.4M changes took 77 s of processor time, against about 100 before, and compaction 52 s more. Merging and stripping them from 95 layers took 83 s.
For 43M that is about 1,000 s, and 550 more if the layers come unmerged. With one spare core it is 17 to 26 minutes, and not 15. That is computed, and a large store compresses harder.

- The fold decodes and encodes each whole entry, and compaction then writes it about three times. The shape for floods saved only 6 of the 52 s, once the levels had returned to their usual sizes.
- A restart begins an unfinished fold again.
- RocksDB's compaction threads still have the idle policy, and take its own lock for moments.
