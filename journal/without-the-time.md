# A server without the cluster's time

When all servers in reach have restarted and their clocks disagree, none knows [the time](one-time.md). They took no writes, but did everything else by their own clocks.

## Dates of arrival

| Option | Verdict |
|---|---|
| Apply nothing until the time is known | No. Nearly every crash leaves changes to replay, so the server would stay closed to all sign-ins. |
| Date those changes again later | Not built. It needs a stored mark that outlives restarts, and polls made meanwhile would still miss them. |
| **Date them by the latest clock in reach** | Built. A date that is too late only makes polls repeat an entry. Nothing has to be remembered. |

The store waits until the time is known, or the gate has its answers and so has heard its site's clocks. The time is the first question on each link, so a usual start waits for one link.
A server that starts alone replays its journal only once it meets another, or an operator opens it.
The store also stops waiting when a peer asks for layers, since [that peer may be the answer that the gate lacks](bugs/two-servers-without-the-time-wait-for-a-mount.md).

A server could also take its own clock alone for most of its site's, if another site answered before a linked mate did. That now takes two clocks.

## Sign-ins

We considered judging a sign-in by both the earliest and the latest clock, and answering if they agree. That is wrong when all clocks in reach are slow.
So a sign-in gets busy (51) if any time at all would change its outcome (`Bar.dependsOnTime`), whatever password was given. That shows a guesser that the account exists.
Saying it only for the right password would let one guess through a lockout.

A server that an operator has opened for reads may reach no other. It goes by its own clock, unless that is behind its journal or a clock that it has heard.

Memberships and polls by time [got the same care later](bugs/memberships-end-by-a-guessed-time.md).
