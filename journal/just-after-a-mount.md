# The seconds after a large mount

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
