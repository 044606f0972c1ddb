# Waiting for a slow site

## Problem

A conditional write that lacks one site's word on its notice [takes a step](one-order-of-writes.md), and a crashed server's older write can then beat it. A round trip of a second [was enough](bugs/crash-beside-a-slow-site.md).

## Options

| Option | Finding |
|---|---|
| Void the unseen writes of the sites that did show the notice | Rejected on paper. Take a crashed server's write W, the conditional write C, and an older plain write P of the absent site. W beats P, P must beat C, and C must beat W. No order of stamps has all three, and a store that has let W replace P cannot get P back. |
| Refuse whenever a site has not shown the notice | Rejected on paper. One lost site, or a photo on a clinic's line, would stop every counter. |
| Give every wave 10 s, and each line 5 s | Built first. A photo from a clinic then refused the write in four of five simulated layouts. The old wave's end after 3 s had been what found a line that filled up behind an answer. |
| **The same with 15 s, and another wave each second meanwhile** | Chosen. Those waves find the full line, and the long one then goes on without its answer. The photo's first write takes 5.1 s of waves. |

With a notice, a line has 5 s to acknowledge the wave, and the record has 5 s to reach a site. A site that holds it is waited for until it shows it. We first allowed 5 s for that too, and at a round trip of 3.6 s half of the writes stepped.
A site that was heard but has not shown the notice counts as missed, so the owner goes on only after 5 s of that, and never without its own site. Other callers of a wave still give up after 3 s.
We also gave each mate 5 s at first. One that lost packets then held conditional writes for 4.6 s, and `SickRolesTest` failed. A mate keeps its 1.5 s.

## Cost

In the simulator a wave takes 4.7 s beside a round trip of 2 s, and 9 to 11 s beside one of 4 s. While a site is over 5 s behind, as after a partition, each conditional write waits 5 s or more, where it waited 1.5 s. Nothing new is sent or stored.

## What stays

A crashed server's write can still win if a site was out of reach, or over 5 s behind, when the conditional writes were made. The one way left is for the returning server to withhold that write before any other has it, and it has applied it by then.
