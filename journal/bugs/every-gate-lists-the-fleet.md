# Every gate listed the fleet, and every turn read all the lists

`simulate scale power-cut` with 320 servers did not finish in 743 s of CPU. We had expected 150, and suspected a livelock, or the simulator.

A driver that printed the simulated time, the turns and the messages every few seconds of CPU showed that it was neither. The start with old tokens was quick, and with new tokens 315 servers served after 2.8 simulated seconds.
But a turn then took 4 ms, where 0.06 is usual, and 60% of a profile was in `ServerLists.unheard`. Real servers would have paid the same.

## The cause

A gate that finds most voters reverted journals a list of the servers that it has not heard. Nobody trims or draws a usual pool until [those have been pulled from](../lost-voters.md).
When all are reverted, many gates write such a list, with nearly the whole fleet on each. An open claim asked twice a turn whether any list was left, and the answer was made by merging them all.

It now stops at the first name that it finds. The same driver then finished in 171 s of CPU, of which 76 went into founding and rest.

## A second square, found by reading

A suspect that hears only reverted servers dialled every other server, in search of one that was not. It asked them all again each second, and each answer carries a vector.
While 320 reverted servers waited for an operator, that would have been 51,000 links. The trial never met this, because every gate asks its one whole server anyway.
We first blamed this search for the trial's time. Mending it changed none of the trial's counts of links.

| Option | Finding |
|---|---|
| Ask eight at a time, as a roll call does | Not built. Dead servers fill the window, and a gate keeps asking all that it has links to. |
| Only the voters ever search | Not built. An operator at another server would not be told which servers are silent. |
| **In a cluster of over 25, the voters search at once and the others after 10 s** | Built. All open once a voter has. A poll is also renewed less often, by one period for each 25 links. |

For those 10 s, the status of a server that is no voter names servers that it has yet to ask, beside those that are silent. A cluster that waits longer still links all to all.

## What is left

Each server of a reverted site must hear all of that site's [deputies](../deputies.md). Where all lines are equally long, every site has the same two sites as deputies.
So when the whole fleet is reverted, each server of those two has a link to every server for a few seconds, as a voter does.
