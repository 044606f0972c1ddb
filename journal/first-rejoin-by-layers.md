# The first rejoins by layers at full size

**Status:** replaced by [A rejoin at the link's speed](rejoin-at-the-links-speed.md).

The rig had 40M entries, 43M generated changes with uniform keys, and whatever its load had added since. Release 0.5.0 took 66 to 83 s for that, on another day and from one source with reads only.
The two were not run in turns, because the disk holds one such cluster.

| Build | Host's load, of 32 cores | Layers | MB | Link done, s | Serving or saved, s |
|---|---|---|---|---|---|
| The first with mounts | 130 | 191 | 1,769 | 22 | 57, without the JVM's start |
| Twenty minutes later | About 100 | 183 | 1,775 | 17 | 24, without the JVM's start |
| A parallel name check, and sources that had just started | 122 | 184 | 1,773 | 33 | 43.2 |
| Merges go before folds | 43 | 80 | 1,857 on the link | 17.2 | 23.5 |
| `6d735c86`, nothing else running | 20 | 24 in the last run | 1,795 to 1,813 on the link | 16.8, 17.0, 16.8 | **21.4, 21.4, 21.4** |

The load differs so much that no row shows what one change gained by itself. In the third run the starved sources failed thousands of requests.
In the first two, the first substring search took over 5 s.

## What misled us

- **The sources never merged their layers.** The first guess was that a fold claimed them all, and merges now go first. The stack showed another cause too. A built-in index had been added since the import,
  and building an index first folds every layer that lacks it. So the last two rows ran without that one index, `ratchetCodeUse`, which is empty in this data.
  An operator who adds an index during a large backlog meets the same wait.
- **The check of every entry could not run.** The first two runs ended early and left their recordings cut short, so their writes are unknown.
  In its place, `ratchet verify` ran after one more revert (20.7 s and 1,680 MB, as stripping went on). All 42,244,750 entries were identical on the three servers, one of which had replayed the backlog.

## Between 21.4 s and the floor of 12

| Cost | Seconds | What might remove it |
|---|---|---|
| 1,800 MB where the latest values need 1,227 | 4.6 | The sources had not finished stripping. One merged layer should take about 1,310 MB. |
| The check of names, and the mount, after the last byte | 4.2 | Check each layer as it arrives. It takes 8 to 11 s of CPU, and the cores are mostly idle during the copy. |
| The start, until bytes flow | 1.0 over the floor's 1.3 | Not traced. |
