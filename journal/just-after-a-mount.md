# The seconds after a large mount

**Status:** partly replaced by [The aftermath of a large mount](aftermath-of-a-mount.md).

## The problem

In a heal, the p99 of writes and sign-ins rose to about a second as the site mounted its layers. The target is 25 ms more than usual. Substring searches then took 1 to 8 s, and read about 10,000 entries to find none.

## Wrong guesses

- **The mount's commit.** It takes 0.14 s for 44M changes, in cold code on a crowded host.
- **The emptied cache.** The load had uniform keys, so the cache was of little use before the mount too. We had designed two ways to keep it, by a sweep of the cache and by testing each old item against the layers at its next hit. Neither was built.
- **The substring lists.** In a store that does nothing else, those searches take 10 to 170 ms and read about 150 entries.

## The causes

**Directories were decoded at their first use.** In the second after a mount, 65% of all samples were in making the bitmaps of the layers' IDs. That code had never run, and the network threads ran it for the same parts at once.
The survey now loads each layer's directories and filters as it arrives. For 44M changes that takes 0.8 s of one core and 158 MB of heap, which is given up if the heap runs short.

**A fold made candidates of all that it wrote.** A search must look at each entry that loses a key while it runs, because the entry may have gained another that the search has passed. A fold reported its entries under the store's
current USN, though their keys had been stale since before it began. It now reports them under the USN up to which it folds, so only older searches mind them. This slowed every long search during any fold.

A mount that empties the cache now also starts the sweeps that fill it after a start. Their gain was not measured.

## The result

`rig/run heal` with 4M entries, 8M changes, 215 writes and 2,100 reads a second, on cores that nothing else used. One run each, with all three changes together. The first had a profiler attached.

| | Before | After |
|---|---|---|
| From 97% of the bytes until the loaded server shows the backlog | 0.88 s | 0.12 s |
| Sign-in p99 in the worst second | 811 ms | 190 ms |
| Write p99 in the worst second after the mount | 811 ms | 183 ms |

The write p99 was 11 ms before the heal, 59 to 183 ms for five seconds from the mount, and mostly under 20 after that. So the target is still missed for those seconds, in which the rig also makes a hundred substring searches, and a merge and a fold begin.
We did not profile them again.

## A heal at full size took 63.5 s

A site of 23 machines with 40M entries healed 43M changes over 40 ms and 1 Gbit/s. The copy took 50 s, at 36 MB/s. The changes made meanwhile took 13 s more: they were just about the 100,000 from which a site fetches layers,
so some servers fetched them while others replayed. The source had not finished merging, so 1,776 MB crossed.

Two of three reverts within that site fetched the same files at 126 MB/s, and all thirteen other large fetches between sites ran at 17 to 51. The source's machine was 88% busy, and both ends stalled for 50 to 200 ms at a time.
A stall makes a whole period of the window late, and one late period cut the window by the ratio of the delays, while it grows by only a quarter. In `WanWindowTest`'s model, a stall in every fourth period keeps it under a fifth of the line.

The window for files now holds still at a late period, and shrinks only after five in a row. **That this was the cause is inferred. The heal was not run again.** Linux's default limit of 4 MB on a socket's send buffer also keeps one connection under 100 MB/s at that distance.

A fold of a large backlog worked half of the time, and with its compactions and the merges the servers used 2.9 of 4 cores. It now works a fifth of the time unless clients write little, so at peak it takes two and a half times as long. That gain was not measured.
