# Cut off by progress, and detours

**Status:** partly replaced by [When a site saves alone](saving-alone.md).

## The problem

A site was cut off when one change had waited 650 ms. Photos on a line of 8 Mbit/s did that with nothing broken, and a revert then lost 152 of 152
acknowledged writes. And only a site's oldest server ever dialled out, to three servers of each older site, so partial faults cut off sites that had a way out.

Two promises pull against each other: a true cut must pause writes for under a second, and a slow line must never count as a cut.

## Telling slow from dead

| Option | Finding |
|---|---|
| Restart the timer at each confirmation | Not built. One change of 8 MB brings no confirmation for 8 s. |
| Wait while the far end is heard | Not built. In a one-way cut it is heard for 6 s, and with a stalled disk for ever. |
| Send the age of the last progress round the site | Not built. Pulses and gossip every 250 ms make healthy news 500 ms old, which leaves no room under a second. |
| **The receiver says whether it hears the sender and takes its changes** | Built. The word is sent only when it changes, and lapses after 450 ms of silence. |

Inside a site the word travels over the links that carry changes, with a count of hops, so it stands for a path that exists. When a link is lost, neighbours
echo its word to each other until the count passes ten, which took about a millisecond in the simulator.

A cut now needs a change that has waited 650 ms and 300 ms with no moving way out. The second wait lets a standby take over under load, when some change has always waited that long.
A new link counts as moving for 3 s while enough voters are in reach to list it.

With this alone, the photo case lost nothing but acknowledged 3 of 152 writes, and 61 MB crossed the line for 15 MB of photos. Our reading is that a parent
that was sending a photo looked frozen, so a second one was pulled from. Once a partly arrived message counted as hearing, all 152 were acknowledged.

A write that queues on a moving line waits for up to 60 s and not 5. We considered answering busy once the queue was 3 s long, but that refuses a small delete behind one large photo.

## Detours

Teaching the tree about every partial fault would have cost it its simplicity. So the tree is as it was, and a server that knows of no way out dials servers of other sites at random.
It follows one after 1.5 to 3 s, drawn at random: after a heal the tree's link comes first, and otherwise the first detour stops the others. It lets go as long after the tree's link works again.

A standby in a second site would close the gap of a few seconds before a detour counts. We did not build it, since every reverted site would then need two other sites in order to open.

## What is left

- For those seconds the site is cut off, and says so.
- After a true cut it stays cut off until the backlog has drained. New writes lie behind that backlog, so they could only wait for it.
- A server whose journal has a large write ahead of a small saved one cannot answer until the large one has crossed.
