# A trial as steps that anyone can repeat

**Problem.** The [earlier large trials](large-trials.md) ran from scripts that were not kept. They left long tails with no cause, because nothing recorded what the machines and servers were doing meanwhile.

## The questions that need many machines

On one machine of 32 cores, 29 servers at a sixtieth of their load already had a sign-in median of 200 ms, beside other work. So it cannot say:

1. Do the rejoin, heal and latency targets hold on separate 4-core machines, in one site of 23 beside small ones, with as many entries as fit?
2. Do 320 servers in 14 sites carry 3,000 writes and 200,000 lookups a second, through reverts, 30 clones, a site's loss and a cut?

## The design

[`trial/run`](../docs/trial.md) has no controller. Every machine runs the same step, and works out its share from one plan.

| Need | Options | Chosen |
|---|---|---|
| One start time | The operator names a second, or the machines meet. | They meet. A named second must allow for the slowest start of the command, and assumes that the operator's clock agrees. |
| The cluster secret | Let `init` take credentials that were made beforehand, or hand them out. | Handed out. `init` refuses existing credentials so that one cluster never has two founders. |
| The recordings | Fetch them, or collect them on one machine. | Collected. The check needs them while the servers still run. |
| A cut | The network's own, or `blocked-peers`. | `blocked-peers`. It keeps to the schedule, and works for any number of sites. It closes connections, where a real cut only drops packets. |
| A revert's probe | On a client's machine, or beside the server. | Beside it, where the time of the process's start is known. It starts 5 s early, so that its own start is not timed. |

An import of 2M entries left 570 MB and peaked at 1,262 MB. By proportion, 40M entries need 25 GB on the first machine. That [proportion was wrong](the-fleet-at-full-size.md#fitting-it-into-the-machines).
