# One order of writes

## Problem

Three rules chose the version of a conditional write, by the kind of attribute. It [kept the version that it read](ordering-plain-writes.md), took [the least above that](least-versions.md), or took the clock's.
Each lost writes on real servers:

| Rule | What it lost |
|---|---|
| Keep the version | [A crashed server's unanswered write returns](bugs/timed-out-write-of-a-crashed-server-undoes-later-conditional-writes.md), and sets a counter back. |
| The least version | The same, and [a plain write that rose only by one](bugs/conditional-write-beats-a-plain-write-that-waited.md). |
| The clock's | [Any plain write that the owner had not seen](bugs/conditional-write-of-a-url-beats-an-unseen-plain-one.md). |

The two needs pull apart. An unseen write that is saved must come after the conditional one, and an unseen write whose client gave up long ago must come before. No stamp tells them apart.

A separate model of one attribute in nine servers, written before this code, broke the three rules in 728, 924 and 1,442 of 20,000 histories. Steps alone left 719, and notices alone 179. Both together left none of 200,000.
Voiding an unanswered write after a deadline was rejected on paper, since a restarted server cannot tell it from a saved write whose witness was reverted.

## The rule

`Versions` chooses every place, and `VersionsTest` has the table.

1. A plain write takes its date, or one above the versions and notices that its server has for it.
2. The owner journals a *notice* of the attributes that a condition reads, with the request's date. Its wave waits until each site shows that.
3. If all have, and the date is above what it read, the write takes its date. That is a *lift*. Otherwise it takes one *step* from the stamp that it read.
4. A plain write under a notice is answered only once the owner has closed the notice. If a lift has passed it, its client gets timeLimitExceeded (3).

A site makes either the plain write common first, or the notice. In the first case the wave finds the write. In the second, its server holds the notice as soon as its leases say that it is current.

## Steps

The plan was to add a step to the stamp that was read, and to give versions a type, since about 150 places read a bare version. Some need it to rise, as for passwords. Others take it for a time, as for names, URLs and ends. A stepped stamp with an old version breaks both kinds.

We turned it round. **A stepped stamp keeps its author's version, time and origin, and has its place beside them.** Only `Stamp.compareTo` and `placeVersion` read the place. So those 150 places stayed as they were, and the history finds the author where it always did.
Only the code for condensed removals, which orders edits by a bare number, had to change. No type was added, so nothing but review keeps new code from ordering two edits by `version()`.

What we got wrong on the way:

- **A version and a count are not enough for a condensed removal.** A step after a removal of version 5 lies below another plain edit of version 5. A condensed removal would drop the higher and keep the lower, and the result would depend on the order of merging. So an add after a removal starts the next version. It then beats a plain edit of that value that ties with the removal, or with a later one in the same cut.
- **A stepped replace could end its own value.** It removes each value that was added since the last replace, at that value's place. Such a removal ends other spellings that lie lower, among them the new one. A random test against plain writes on one server found that in turn 332. A change's adds now lie above its removals.
- **Whatever is meant to lose beat a step.** An undo and the end of a membership take the version after the one that they saw. A stronger hash and a lockout keep it. So in a cut, a sign-in's new hash of the old password beat a conditional reset, and a lockout beat a permanent lock. The first now lie just below the step. For the second that would have put a step into every imported account, so an account's first step begins the next version instead. It thus beats a plain write that ties with what it read.
- **A lifted replace can lie below values that it read,** if they are newer than its date. We overruled those only after a step. Seed 1887 of the simulator showed a needless unknown outcome there, and the directory's code had the worse form: the values stayed.
- **A swap still needs its millisecond.** We deleted the rule that dates it just before its arrival, and a test showed the tie that it prevents.

A counter's version no longer has to rise, so it is not held to 1,000 writes a second.
When a plain password beats a stepped one at a heal, the password's version falls. Read-only servers [had counted on its rising](bugs/sign-in-at-a-read-only-server-outlives-a-beaten-password.md).

## Notices

| Option | Finding |
|---|---|
| A racing write asks the owner directly | The plan. Readers need the same answer, so one race could make every server dial the owner. |
| **The owner closes each notice in the journal, and lists its lifts** | Chosen. Each server then judges by itself, and no message is new. A closed notice can be forgotten, since its lifts are in the journal. |
| One record for each notice and each closing | Layers keep every control record. So one record lists all open notices, and a layer keeps only the last. A gap in their numbers makes the racing writes unknown. |

- **Handing over needs no code of its own.** A server that shows the notice shows all that it had journaled before. So each server in the wave only waits for that.
- **A site that is heard but slow must not count as missed.** The owner would then go on without its saved writes. After 1.5 s the wave answers without the notice, and the write steps.
- **An open notice must not depose an owner.** We first treated it like an open intent, and a write that would have outlasted a 7 s cut became unknown. Nothing waits long for a notice, so it is cleared up after 90 s.
- **Reads wait for a doubt for at most 5 s.** The plan had them get busy until an owner is in reach, which can be a whole WAN outage with no sign-ins for that account. At first they also waited if they rested on any later change, [which held up other entries](bugs/doubt-makes-unrelated-reads-busy.md). A read that was being worked out just as a passed write was settled [could still show it](bugs/read-control-shows-a-write-in-doubt.md).

## Late writes

`RivalWrites` has the date of the newest change for each key: an attribute, a value, a member, a name, or an entry's contents. The stamps in one record had [missed members and subtrees](bugs/waiting-delete-takes-a-newer-member.md).
Changes wait undecoded in a queue of 16,384, and only a late write has them read. Those with large values are [read at once](bugs/photo-refuses-other-clients-pipelines.md). For changes that were dropped or came as layers, the check falls back on the entries' stamps, and refuses when in doubt.

The plan dated every plain write by its arrival, since a write that had waited 100 ms and took the clock could lift an older one above a newer. That would have put most versions behind their times, which some rules take for a sign.
We kept the clock for a wait of under 120 ms, and let such a write count as arriving at its stamp. The older one is then refused.

## The simulator

`./ratchet simulate order` races a few clients on two attributes and a set, under freezes, stalls, crashes, reverts and cuts. It runs the real notices, waves and `Versions`. Its entry is a toy, so `ConditionalEditsTest` and `OvertakenWritesTest` cover the directory's part, with deletes of entries.

Of 1,200 seeds, with six races each, one failed. That was seed 1887 above. These mutants ran on an earlier mix of races:

| Rule taken out | Seeds that fail, of 30 |
|---|---|
| The lift, so that a conditional write keeps its version | 5 |
| The step, with the least version in its place | 1 |
| The step, with the clock's version in its place | 26 |
| A lift needs every site | 1 |
| A late write yields to a newer one | 13 |
| A late write takes its date | 14 |
| A passed write is not called saved | 2 |

No seed caught the wait for a notice's end, the wait of reads, or the rise above a notice, since each needs a write to come to light in a narrow window. So one race in four now aims at that window, and `BrokenOrderRulesTest` has a scripted history for each.
Judging without the leases fails 1 seed of 100. **No test yet fails if the wave skips the notice at a site's entrance, or if it hands over nothing.** A seed costs about a second of processor time.

### With the real write path

`SimulatedWritesTest` runs the real route, `Writer` and merge, but had only the usual shape of each request. It now also has a compare-and-set that adds first, locks and unlocks, and a waiting write of two attributes.
We took out three fixes together, and ran its 24 seeds. Ten found [the compare-and-set](bugs/compare-and-set-that-adds-first.md). None of the others found [the lock's lead](bugs/later-lock-loses-to-an-earlier-unlock.md) or [the borrowed version](bugs/waiting-write-borrows-a-version.md). Both need the last writes of an episode to fall on two sides of a cut, so only their own tests guard them.

## Cost

A plain write that races nothing takes no extra trip: 2.15 ms in a simulated site and 51 ms between two, with the check of the leases or without it. Servers now renew their leases while changes flow, even if they have no readers.

On real servers, 0.7.0 and this code ran in turn, three times, on a machine with a load of about 90 on 32 cores. Each cell has the three runs. A client that is not at the owner makes the single requests, and the times are medians.

| | 0.7.0 | Now |
|---|---|---|
| One site of three: an increment, ms | 4.3, 12.9, 4.9 | 8.2, 17.3, 9.6 |
| A plain write, ms | 2.0, 4.1, 2.1 | 2.5, 4.3, 3.1 |
| 16 clients on one counter, a second | 1,826, 875, 1,611 | 1,076, 507, 687 |
| Two sites, 48 ms there and back: an increment, ms | 230, none, 234 | 402, 236, 380 |
| A plain write, ms | 49, none, 50 | 59, 49, 53 |
| 16 clients on one counter, a second | 81, none, 77 | 42, 44, 41 |

In the run with no figures, the script's last read was three increments short. It had not waited for the other site, and we did not trace that.
The plain writes' difference is not explained. The builds also differ in other changes, and the new one ran without its start-up caches.

Between sites, the times depend on where a lab's voters fall: 0.7.0 took 308 to 399 ms in three further labs. Within one lab, a notice added 12 to 72 ms to a conditional write, and in the simulator it adds one round trip.
**The plan had missed that trip.** A site shows any change only once another site has confirmed its own copy, so the wave takes two. Syncing the notice before it leaves gained nothing.
Waves run one at a time, which is why a busy counter has lost half its rate. Two things could win that back, and neither is built: let waves overlap, or let a site answer once all its lease holders have the notice on disk.
