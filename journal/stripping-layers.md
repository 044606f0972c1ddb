# Old layers lose what newer ones beat

**Status:** partly replaced by [A rejoin at the link's speed](rejoin-at-the-links-speed.md).

## The problem

Four hours hold 21.5M password resets, of which 15.7M survive. One merged layer would hold only those. But layers stay small beside all that is newer, so that a server that is a little behind
fetches little, and so most resets that lost lie in another layer than the one that beat them. A server that is four hours behind would fetch them all.

## Options

| Option | Verdict |
|---|---|
| Merge everything into one layer | A server that is a minute behind would fetch four hours. |
| Filter rows as they are sent | Not built. It spends the source's CPU when it has none, once for each receiver, and a layer could no longer be relayed as a file. |
| Strip at every merge | Not built. Each row is written about nine times, and in young layers of uniform keys hardly any has lost. |
| **Strip when a sample of 512 rows shows a gain of a twelfth** | Chosen, both within a merge and for a large layer by itself. |

`Strip` has no conflict rules of its own. It takes out a row, or the attributes that a newer row replaces, and keeps that result only if merging it with the newer rows gives the same bytes as before.
Rows with a creation, a name, a mark or a delete stay whole, and no key is dropped. Only layers that the whole site shows may beat another.

## What it gains

4.3M changes to 4M entries, which is a tenth of four hours, applied to a real store. All merges that were due came first, and then one pass of stripping. One run each, on a busy host.

| Keys | Layers | Merged | Stripped | CPU of the pass |
|---|---|---|---|---|
| Uniform | 6 | 164.4 MB | 141.5 MB | 16 s |
| Zipf | 4 | 87.4 MB | 76.6 MB | 12 s |

At full size that would be about 230 MB, or 2 s of the link.

## What it costs

Outside a lull, stripping by itself rests 19 times as long as it works. Stripping within a merge is not limited in that way.
A stripped layer is whole only together with the newer ones. So an offer is mounted in one step, and giving up a damaged layer gives up all older ones.
