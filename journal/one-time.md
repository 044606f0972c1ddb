# One time for the cluster, and none for restores

## The problem

[Each server judged its own clock](agreed-clock.md) by those that it was linked to, and only changes went by the result. So:

- A server whose clock was a day behind, as after a memory snapshot, signed in accounts that had ended. Its lockouts were already over everywhere else.
- One that started in a cut had one other clock to ask, and kept its own.
- A right clock followed a site in which most were wrong.
- [Two restores were ordered by clocks](whole-restores.md), and the earlier could close the later.

## The time

It is the median of the voters' clocks. Voters are linked to each other anyway, so they measure it at no cost. The others take it from their peers.

| Question | Options | Chosen, and why |
|---|---|---|
| What travels? | Each voter's reading, or the result | The result. A server that starts in a cut needs a time that outlasts the readings. |
| Which of two results is newer? | Its age, or a counter | A counter that rises with each measurement. A server whose uptime hid a pause reports too young an age, and would set its whole site back. With equal counters the later time wins, since an uptime can only lose time. |
| What if most voters go back together? | Follow the median, or hold | Hold, until every voter has been read and none agrees with the time held. Snapshots put clocks behind, and several at once. Going back is also the harmful way: ended accounts sign in, and earlier writes win. |
| And forward? | The same | Follow. If any one voter could hold the time back, one that was restored with a slow clock would. |
| How is a catch-up dated before the first answer? | Wait for it, date it again, or use a floor | A floor: the time of the journal's last batch. The question is the first message on each link, so only the disk's own tail is applied that early. Waiting would slow every start. |

A server of 0.5.0 still answers with its own clock, and so counts as a voter.

**What is left.** Most voters that are ahead together carry the cluster with them. A cluster that has been ahead stays so until the last voter's clock is set right.
A whole site that starts in a cut goes by its own clocks, if they agree. What a server does [without the time](without-the-time.md), and [with a slewed clock](clock-rates.md), was settled later.

## Restores

An epoch lists those that it supersedes: its backup's, and that one's ancestors. It closes those. Any two others are rivals.

| Meeting | Result |
|---|---|
| A rival that serves meets one at its gate | Only the one at the gate stays closed. A forgotten disk that boots must not close a live cluster. |
| Both serve | Both close, and say so in each greeting, so that the rest of both sides close too. |
| `ratchet reopen --server` | That server journals that its epoch supersedes the rival. Its fellows pull the record at their gates, and open. |

The choice is a journal record and not a flag on each server. Otherwise a server of the losing side that boots later would close the winners again.

An empty disk that meets rivals joins a restore that still waits for its second server, or else one that serves.

## What it costs in availability

- Servers whose clocks disagree take no writes if no run is left that knew the time. That takes a cluster of two, or a site in a cut, whose servers all restart.
- A second restore that meets the servers of the first while both serve closes both, until one command. Before, the right one went on, if its clock was right.
