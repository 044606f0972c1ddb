# Writes during a heal

## The problem

After a heal, a site took no writes until [what it had saved alone](saving-alone.md) had crossed. On separate machines that was 10 s for 64,200 changes, and 3,274 writes failed, since clients give up after 2 s.
A site that had saved all through four hours of a cut stopped just as its line came back. A real backlog has 3M changes.

## What cannot be had

A new write may edit an entry that the cut added, or add one below it. It is then of no use in another site without the backlog. So it either waits for the backlog, or is answered with one site's copies and says so.

## Options

| Option | Finding |
|---|---|
| Make the backlog cross sooner | Not enough. 3M changes are 0.8 s of a line of 1 Gbit/s at best (computed), and the other site then has to check and mount them. |
| Send new writes ahead, as changes of an origin of their own | Not built. We had hoped that the merge rules would not mind the order. But a store takes an edit without its entry's add for a deleted entry, and erases it for good when it tidies. Names and moves also record what their server had seen. Each kind of write would need an exact test of what it rests on, and a mistake would make servers differ. |
| Have the other site keep them beside its journal | [Not built](two-site-remedies-that-lost.md#new-writes-queue-behind-a-heals-backlog), for the same reason: after a loss they must be made again without the backlog. |
| Pass new writes to the other site | Not built. They would come back behind that site's backlog, and could not be shown here before it. |
| Save alone until the backlog is gone, as 0.5.0 did | It [lost writes](bugs/site-revert-after-a-heal-loses-new-writes.md) where a wait was acceptable, and under load a backlog is never quite gone. |
| **Save alone behind a long backlog, and wait behind a short one** | Built. |

## The rule

A server that has over 2,500 changes to send when its site is linked again goes on saving alone. It times *laps*: from some moment until all that it had journaled by then is off site.
The first lap is the backlog, and each further one carries what was written during the last. It stops at the first of these:

- A lap takes less than the WAN's round trip and 250 ms, or nothing is left.
- All its mates say that they have drained. That is for a server that was frozen through the heal.
- It has gone on for as long as it had saved alone before. A line that carries twice the site's writes is done by then.

New writes then wait for the rest, as before. After a quick lap that is about one more lap.

**Why a count.** Few changes cross within a second unless the line is slow, and a slow line is no reason to save alone. Many take seconds on any line.
The site then has thousands of writes at risk already, and `status --safe-to-revert` refuses. Ten more seconds add 0.07% to a cut of four hours.

**Why laps end it, and not the count.** A journal also holds what comes in, and while the other side's backlog does, thousands of changes are always unconfirmed. A count would not bound the last wait either.

## The argument

1. **Plain success still means two sites.** The sequencer gives it only for a USN that a remote witness has confirmed. That code is unchanged.
2. **Every other success says `saved alone`,** and has its two copies at home. The state is the one that an operator's `save-alone` has always given, so readers, the owner and the gates meet nothing new.
3. **It cannot begin by itself.** It only prolongs a state that five seconds of silence began. Load and a slow line still start nothing, and a site with `refuse` never enters it.
4. **It ends,** at the latest after as long again. From then on no write is added, so the backlog is finite.
5. **Nothing new is stored or sent.** A server of 0.7.0 hears that its mates drain, and holds its own writes until they have finished.

## What it costs

A site that is lost during such a heal loses the writes of the heal too, whose answers had said so. Before, those would have waited or failed.
So the promise that a backlog never makes a site save alone no longer holds for a long one from a cut. `SavedInTwoSites` excuses just that: a site that gathered so many changes in a cut, while its changes have queued ever since, and for 2 s more. It ends that excuse when the rule does, to within the first confirmation's delay.

A server that restarted during the cut has no confirmation to count from, and takes its backlog to be long. One that starts after the heal was never alone, and its writes wait.

## Measured

On the rig, a site of two had 3M changes of its own and the other site 200,000, with 300,000 entries, Zipf keys, 215 writes a second and a line of 1 Gbit/s. This is one run, in which all four servers and the clients shared four busy cores.
The site was linked again after 11.3 s. No write failed, and the rig's check of every promise and entry passed. Write p99 was 1.2 s in the worst second, and that of sign-ins 1.3 s, so the run says little about waits.
The code from before took 9.7 s and failed 221 writes, with a p99 of 9 to 12 s. That is no fair pair: another lab shared its cores at first, and its writes were slow before the heal.

In `LongBacklogHistoriesTest`, with a backlog of 13 s, each write is answered within a second.
Of 3,200 fresh seeds, one failed: 7601102, in `DatesAreRight`, which fails alike without this change.

## What is left

On separate machines, a backlog of under 100,000 changes crossed 40 ms at only 4,700 a second, while layers came the other way. That was not traced, and now sets how long the site saves alone.
In the same heal, a third site's writes waited over 2 s as its link moved back to the healing site. That site had never been alone, so nothing here helps it.
