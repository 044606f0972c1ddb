# WAN lines with a long round trip

**Status:** partly replaced by [When a site saves alone](saving-alone.md).

## The problem

The WAN link's timers were set for 40 ms. At 600 ms a site [stayed cut off for good](bugs/slower-route-keeps-a-site-cut-off-and-loses-writes.md), and
[a takeover stalled writes](bugs/long-wan-link-flaps-and-stalls-writes.md). We then played ten faults in the simulator at round trips of 40 to 1,200 ms, and read the other timers.

## Waiting for the far end

| Option | Finding |
|---|---|
| Longer timers | Not built. A true cut must pause writes for under a second. |
| Add the measured round trip to each timer | Not built. A change of route both causes a takeover and makes the measurement wrong. |
| **Ask a question, and wait for its answer** | Built. It takes one round trip as the line is now, queue included. The question is one that 0.4.0 answers too. |

A new parent's silence counts only once it has answered. A site that loses its end of the link counts its standby as a way out until that has answered, for at most 2 s.

## Telling a longer route from a backlog

| Option | Finding |
|---|---|
| The clock check's round trips | Not built. They queue behind a backlog too, and leave out the far end's disk. |
| Always the least of the recent confirmations | Not built. That time sizes how much a server takes in, so load could feed itself. |
| **Three long waits in a cut, on a working link with no backlog** | Built. The least of them becomes the link's round trip. A quicker confirmation lowers it again. |

A wrong guess makes the site save in two sites early, which costs only time.

## The same mistake elsewhere

| Where | What happened | Now |
|---|---|---|
| The older site's end of the link is killed | That site counted as cut off, since its standby hears of the takeover a round trip later. | It waits for that round trip. |
| Both sites take a detour | Each took the other's for the tree's link, and both let go within one crossing. | A detour's far end is told that it is one. Both stay until the tree's link is back. |
| A failed password check | Its question to the next site was given up after 500 ms, so a new password was refused. | It waits for 3 s while the line works. A wrong password can be refused that much later. |
| A server of another site only uses one here as its witness | That link passed for a way out, though nothing left by it. A changed draw showed this in the broken rule about detours. | It does not count. |
| The window of a backlog | It took a longer route for a queue, and stayed at 256 KB. | A delay at the smallest window is the new round trip. |

## What is left

- If a site's end of the link and its standby die together, the site is cut off for 2 s at 600 ms and 7 s at 1,200 ms. At 400 ms it was not.
- A far end of 0.4.0 does not say that it takes changes, so no longer route is learnt from it.
- A password that is more than 3 s behind photos on a slow line is still refused at the first try.
