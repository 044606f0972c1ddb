# A site's members, their leases, and one vector for each round

**Status:** partly replaced by [A panel grants short leases](a-panel-grants-short-leases.md).

## The problem

Each server counted its site by its own timers, and answered anyway when the count failed. The small side of a split signed in deleted
users. A change showed on one server before the next, so a client behind a balancer saw it come and go. Every server reported to every
writer, which overloaded a site of 23.

## The rule

A site has a list of **members**. A **quorum** is two thirds of a list, rounded up. A **rescue group** is over a third of it, with most
of the cluster's voters. Any two such groups meet. The lists **in force** on a server are the settled one and every later proposal
that is not withdrawn. "A quorum" below means one of each list in force. A server tells a mate of every proposal that it knows before
it sends that mate anything else of this protocol. A lease counts only once its holder has the grantor's settled list in its own journal, and so all before it.

There is no leader. Only a server that has passed its gate takes part.

| Role | State | Event | Action |
|---|---|---|---|
| Holder (any server) | no lease | a request comes | Ask every member. The request waits, and gets busy after 2 s. |
| | asked | a grant comes | It counts until 120 ms after the *asking*. A link has [one open ask](bugs/old-grant-answers-a-new-ask.md), however the list changes. |
| | grants from a quorum (a member counts itself) | a request comes | Answer, if each change that is lacking here is also missing from the *floors* of over a third of the members. Renew while clients read. |
| Grantor (a member) | asker is no holder | an ask | Make it a holder. The floor is all that is shown here. |
| | asker is a holder | an ask | A grant with no floor. |
| | holder is late, or its link has closed | 125 ms after its last grant | It is a holder no more. |
| | asker was named late | an ask | A grant of no length, which serves only the requests that came before the ask. |
| | any | it shows more, or its holders change | **Report** both to whoever gathers. A run vouches for nothing in its first 125 ms. |
| Gatherer (anyone) | | a report | A member *vouches* for a change if it and all its holders have reported it. A change is **common** once a quorum vouches. Send the merged vector to the followers. |
| | a server lags behind a quorum for 60 ms | | Name it late, unless its journal only waits for the WAN. |
| Writer | | own change is common | Acknowledge. |
| Reader | | its result depends on a change that is not common | Wait until that is common. Other reads do not wait. |
| Proposer | steady | a server opened, a member was unheard by all for 3 s, or no quorum for 400 ms | If a group is in reach, journal a proposal. |
| | first poll | a quorum or rescue group of each list in force, and a quorum of the new one, hold it | Pull all that they hold. Poll the same runs again. |
| | second poll | they answer, and 125 ms have passed since the first | Journal the settlement. A holder goes by it once it *shows* every write before it. |
| | either poll | a rival with a higher stamp, or no progress | Journal a withdrawal. |

Suspects count in no poll. Servers that an operator removed are left out of a list for polls, and never for leases. A change to a site with no
list, a list of one or a list with nobody left needs most voters too. A member of a list of two reads alone if those two are also the only voters, since then nothing
can change without it. A list of one is never replaced without its member, or `ratchet remove`. So a clinic's only server answers through a cut.

## Why it is exact

*Claim: a server that admits a request shows every change that was common when the request came.* Acknowledged writes are common, and
so is all that an answered read depended on. So the claim gives both promises.

1. **One list.** The change was vouched for by a quorum, which meets any set of over a third of the members. Suppose that the server lacks the change. Take a
   member that vouched and whose floor lacks it, and the report in which it vouched. If the server was a holder in that report, it had itself reported the change. If not, its grant is either older
   than the report, and had run out by then, or it follows a floor that is newer than the report, and includes the change. Each is a contradiction. A report is a
   fact about one moment, and never goes stale. So any number of servers may gather, and a wrong choice costs only time.
2. **A member restarts.** It has forgotten its holders, whose leases end within its first 125 ms. Its gate gives it back all that it had shown.
3. **Old reader, new list.** The group that held the proposal meets every quorum of the old list. Its grants from before the proposal
   ran out before the settlement. So a reader that still has a quorum of the old list knows the proposal, and has a quorum of the new list too.
4. **Old vector, new reader.** A gatherer that did not know the proposal used a report that one of that group made before it held the
   proposal. The proposer pulled all that this member held, so the change comes before the settlement, and the reader shows it.
5. **Rivals.** Two groups meet, so one proposer learns of the other's proposal, and needs a group of that list too. Only its own run
   withdraws a proposal, and only if it has not settled it. The second poll covers a revert between two answers. Two rescue groups meet in a voter, because a poll
   needs a majority of every voter set in force, and a new voter set is settled only after pulling from a majority of the old one.

Timers start asks, proposals and refusals. The only time that safety rests on is that 120 ms on one clock end before 125 ms on another.

A member or a voter that is reverted under the same token, and that no peer exposes, has forgotten the proposals that it held. It can then help both halves of a
split site go on, as a random seed showed. Asking for vouched voters would close that, but then a voter's plain restart would block rescues while another is down.

`remove` is the operator's word that a server has stopped. A removed server that still runs behind a cut can keep a quorum of the old list.

## Which reads wait

A lookup notes each entry that it asks the store for, and waits if one has a change that is not common. Absence needs nothing more, because names and index
keys stay until they are tidied, so the lookup comes upon the entry that no longer matches. Tidying now stops at what is common. Groups are watched only for their names and their
parents, or every join to a large group would hold up all of its members' `memberOf`. A container's rename, a change of configuration, an undelete and a bulk round
hold up every read until they are common. So does any new change for a search that leaves the quick path, and for a refused write. The result is held with the entries of its last slice,
which for a lookup are all of them. At first only the result was, but JNDI hands an entry to its caller before the result has come. Holding
each slice would have added a round to every 2 ms of a long search.

## Options and wrong guesses

| Option | Outcome |
|---|---|
| An elected leader that grants the leases and merges the reports | Not built. A frozen leader would stop every read for a lease and an election. With timeless reports the gatherer needs no authority, and its freeze delays only writes. |
| Holders that lapse with their leases | Built first. Writes then ignored idle servers, but an idle server whose journal waited behind photos could not show its next floor, and its reads failed. A holder now stays one until it is late. |
| A lease that holds only when its whole floor is shown | Rejected on paper. At a WAN cut each server shows its own last write and not the others', so no floor could be met for 5 s. Counting floors for each change needs only what may be common. |
| Whole vectors in reports and floors | Rejected: a vector has every run that ever was. A run's own change stands for all before it, and the gatherer asks for any origin that it lacks. A server that never writes still came to list every run that retired beside it (39 kB a revert against a limit of 30, after 200 reverts), so it now writes a presence when its floor gets long. |
| Reporting whole turns only | Under 40,000 writes a second over a 300 ms line, write p99 was 362 ms against a limit of 350. A writer waited for the changes that it had taken from peers in the same turn. It now reports its own as soon as it applies them. |
| Ballots that need a proposal shown, as the voters' do | Rejected. Nothing is shown for 5 s at a WAN cut, or by a server whose witnesses died with its half of the site. |
| Waiting until the settlement itself is shown | Built first. The last server of a cluster has no witness, so it stayed busy after the `remove` that its status had named. |
| Telling mates only the lists in force | Built first, and wrong. A server that was away while the list went from three to one and back to two never heard of the list of one, and missed a write that was common under it. A review found that, and 7,000 random seeds had not. |
| A new kind of journal record | Rejected. An upgraded site founds its list while other sites still run 0.5.0, so the records ride behind an empty claim. |
| A setting that answers without leases | Not built. `open-for-reads` does that for one server, and ends by itself. |

## Measured

In the simulator, with 2 s of load. A report is any message that says or asks what a server shows.

| Servers, writes a second | Write p50 / p99, ms, before | After | Reports a second, before | After | At the busiest server, before | After |
|---|---|---|---|---|---|---|
| 3, 215 | 1.64 / 1.67 | 1.64 / 1.82 | 840 | 1,265 | 568 | 843 |
| 3, 3,000 | 2.97 / 3.53 | 2.95 / 3.53 | 9,890 | 7,562 | 6,645 | 5,045 |
| 8, 215 | 1.75 / 1.95 | 1.85 / 2.06 | 2,940 | 2,982 | 816 | 2,982 |
| 23, 215 | 1.96 / 3.81 | 2.06 / 3.57 | 9,240 | 9,579 | 966 | 9,579 |
| 23, 3,000 | 18.8 / 26.3 | 19.1 / 26.5 | 115,286 | 27,650 | 10,448 | 27,650 |
| 16 in two sites, 430 | 42.8 / 43.6 | 42.8 / 43.8 | 5,929 | 6,632 | 799 | 3,341 |

A site of over three pays one more local hop. The site's load falls fourfold at the peak, but all that is left passes through the gatherer. The simulator's servers never run out of
CPU, so they send a report for every batch, where a busy server sends one for each turn. Merging along the tree would spread that load, for a hop at each level.

On real servers, the survivors of half of a site saved again after at most 0.7 s in a site of four and 2.3 s in a site of eight.

## What it costs in availability

- A part of a site with no quorum and no rescue group answers nothing, where it used to answer from old entries.
- So does a site that loses two thirds at once, or over a third with its WAN down, until those return or are removed. Three servers that lose two are such a site.
- A list of one is stuck without its member. That includes a site of two whose second server was dropped, if the first then dies before the second is back.
- A killed server that was serving reads delays writes once, for up to 125 ms. A slow one that goes on renewing delays them for up to 200 ms.
- At a WAN cut, reads of the entries in flight, and long searches, wait for the 5 s until the site is alone. With `refuse` they are busy until the heal.
- A proposer that dies with all of its proposed members, between proposing and settling, leaves a list in force that needs `remove`.

One gap is known. A server that is re-seeded from another site's summary of 0.5.0 has no list for its own site, and learns it from any mate. If it reaches none of them but
most voters, it founds a second list. That takes a re-seed and a split during an upgrade.
