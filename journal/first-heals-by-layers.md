# The first measured heals and clones

**Status:** partly replaced by [The seconds after a large mount](just-after-a-mount.md) and [The aftermath of a large mount](aftermath-of-a-mount.md).

## The problem

Heals and clones by layers had run only in the simulator. The targets are 35 s for a four-hour cut, 5 s of waiting for a site's own backlog, one crossing of the WAN, and 30 s for the last of 30 clones.
The rig ran on a host with a load of 90 to 170, so its times are upper bounds, and each figure is one run. Two more heals ran in a site of 23 machines.

## What was wrong

| Seen | Cause | Change | What it gained |
|---|---|---|---|
| 354 MB crossed 1 Gbit/s at 44 MB/s. | Probably the window. It timed one piece a round trip, so a thread that waited for a core looked like a queue. | The window goes by the quickest piece of each 50 ms. | 80 MB/s in the next run. The host's load differed too. |
| A site's writes waited 2 s for 60,000 changes of its own, and 27 s for 189,000 with one core a server. | Under 200,000 a backlog came singly, at 30,000 a second at best. 300,000 by layers took 2.1 to 2.6 s. | Layers from 100,000. | Not timed alone. |
| Read from the code | A backlog in a layer that was mostly held was replayed, however fast the line. | A serving site begins the fetch, and gives it up after a second if a replay would be sooner. | `OverlappingLayerTest` |
| 665 MB crossed the WAN for 316 MB of layers. | For a moment the site had two WAN links. Each end asked before the other's source had sealed. | An offer from another site is dropped if a mate's has come meanwhile. | 20,458 changes crossed in the simulator for 10,000, and now under 12,500. |
| A clone waited 4.1 s for 38 changes. | It joined a chain of which it needed only the last file. | At the gate, a chain that carries over eight times the need is passed over. | `StaggeredRejoinTest` |
| Read from the code | Three failed fetches began a replay, which never ended early: 24 minutes for 43M. | It tries layers again after each 100,000 changes. | `BulkHealTest` |
| After a mount, a large merge took 0.6 of four cores. | It had the clients' priority. | It is nice now. | Not timed alone. |

## What we did not do

- **Layers for still shorter cuts.** After a mount, polls and the feed repeat its entries and usually every group, and every other site must mount too.
- **A rate cap for sources on a LAN.** The sending thread is nice, and sign-in p99 did not double where a source had a core to spare. On a source with none, the same niceness stretched 68 MB to 19 s.
- **A nice thread for listing what a mount outdates.** It takes the cache's locks, so we put it back.
- **Keeping the cache through a large mount.** The network threads used 1.3 cores before a mount and 1.5 to 2 after it. With another program on the same cores, that saturated them for 15 s. We first blamed code that had to be compiled again, but 98% of the samples were in optimised code.

## The roofline at 43M changes, computed

| Part | Seconds |
|---|---|
| Until the link is found again and the offer is made | 1 to 1.5 |
| 1,320 MB at 1 Gbit/s | 10.6 |
| Checking names, during the copy: 3.4 s of CPU at a quarter of the size | 14 of one core |
| The mount, and the changes made meanwhile | 2 |

So about 14 s with two spare cores, and 18 with one. For 60 s the line must carry 1,320 MB in 55 s, which is 192 Mbit/s. At 20 Mbit/s a heal took 1.19 times the line's floor.

## The rig

A server that restarts in a cut, on the side with few voters, gets no IDs, and its clients' adds then fill every session. So the healing site's own backlog goes into the mate of the server that has the load.
Its WAN has no delay, so the window has met a long round trip only in reasoning.

Thirty clones on 17 cores, beside another such trial, began to serve after 37 s and more, and we ended the run. That says only that they were short of cores.
