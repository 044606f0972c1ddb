# Two remedies for sites that were built, and lost

**Status:** partly replaced by [When a site saves alone](saving-alone.md).

Each passes the case that it was built for. Each also stops more service than the bug does, and fails fault tests that the project has.

## Any two servers of a split site save

The bug: [two servers of a split site saved nothing](bugs/split-site-part-with-two-servers-saves-nothing.md).

**What any fix must cost.** Take two servers A and X of one site, and these histories:

1. A and X are split off, and A saves a write that only they hold. A is reverted, and now reaches every server but X.
2. A and X stop at that same moment, and nothing is saved. A is reverted, and X never returns.

A's disk is the same in both, and so is all that the other servers have seen. A must stay closed in the first, so it stays closed in the second.
If every pair may save, a reverted server therefore waits for *each* server of its site that stopped with it. Today it waits for two.
A new token, or a restart with no token source, cannot be told from a revert.

**What was built** has about that cost and little more. Each server lists the servers of its site that it reaches, and two that list each other are partners.
A partner can make a new witness list count, and a suspect asks all its partners. Either one ends the pact when it loses the other,
so a server that dies a second before or after A stops is not waited for.
The commit is "Let any two servers of a split site save, by making a suspect ask its partners".

| Trial | Today | With partners |
|---|---|---|
| Real servers: five split into two and three, with 20 s of writes on each | The two save none | Each saves about 90 |
| Real servers: eight are killed at once. Seven start with new tokens, and one that is no voter stays dead. Serving after 40 s: | 5 of 7 | **0 of 7**, until an operator removes the dead one |
| 2,000 random seeds | | No checker failed |
| Scripted histories | Pass | Two fail. In `aListThatOnlyACloneKeptDoesNotMisleadTheGate` a reverted server must open without two others. The one in `LeaseHistoriesTest` was not looked into. |

**Why it lost.** The bug refuses writes on two servers, with a code that is safe to retry, while reads go on. It ends with the split.
The remedy stops every sign-in of a site, until an operator acts, when one machine fails to come back from a revert of the site. With `token = none` a power cut is enough.

Partners only in sites of up to five would pass the case, and leave the bug in every larger site. That was not built.

## New writes queue behind a heal's backlog

The bug: [a site that is reverted just after a heal loses new writes](bugs/site-revert-after-a-heal-loses-new-writes.md).

**What was built.** A site stops saving alone as soon as a remote witness takes its changes, backlog or not. New writes then queue as on any slow line.
The commit is "Make new writes queue behind a heal's backlog".

| Trial | Today | With the queue |
|---|---|---|
| Real servers: 25 MB of backlog at 8 Mbit/s, two writes, and a revert of the site | Both are lost | None is lost. The two took 30 s. |
| The same backlog at 2 Mbit/s, and two writes in turn | | **Both get timeLimitExceeded (3) after 60 s** |
| `aBacklogIsNotTakenForALongerRoute`: the longest wait of a write in the 15 s after a heal | Under 1 s | 14.9 s, so none was saved |
| `writesDoNotQueueBehindTheBacklogWhichCrossesTheWanOnce` | Passes | Fails: the backlog is not shown in time |

**Why it lost.** A site that saved all through a cut would stop saving when the line returns, for longer the longer the cut was. And a revert in that time
still loses the cut's writes that have not crossed, so `status --safe-to-revert` must refuse just as long. `when-cut-off = refuse` gives safety at that price already.
Queueing only behind short backlogs does not help: the test that forbids the wait has 20 s of backlog, and the case that needs it has 25 s.

**The other moments** at which a site counts as cut off with the WAN up are a stalled host, a detour that does not count yet, and the loss of a link's end with its standby.
In each, no server of the site has heard from another site that counts when the write's time is up. It cannot tell that from a true cut, in which it must save within a second.

**What is left to try** is to send a new write ahead of the backlog, for the remote witness to keep beside its journal. After a loss of the site it would have to be made again as a new change,
without the changes that it came after. That needs a second store with its own trims, gate and session tokens, and was not built.
By reasoning alone, it would not end the bug either. A new write may edit an entry that the cut added, or add one below it. It can be made again only if those changes go ahead too, and they can be the whole backlog.
