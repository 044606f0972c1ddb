# History and undo

**Status:** partly replaced by [The history in blocks](history-in-blocks.md) and [Undo by one rule](undo-by-one-rule.md).

## The problem

A bad job changes 100,000 entries while good writes go on. `recover` puts back a backup's values, and so loses the good writes. The store keeps no old values, and a journal is trimmed.

## History

- **The writing server puts the author and the old values in the change.** Reading them where a change is applied would give each server another answer, since changes arrive in different orders, and would add a read to each replayed change.
- **It is a store of its own, fed from the journal in the background.** Neither a write nor a rejoin waits for it.
- **The two oldest servers of each site keep it.** That needs no setting, and survives the loss of a site. So do [the cluster's three oldest](#how-many-keepers).
- **A keeper knows what it lacks.** Each change names the one before it in its run, so a hole shows, and is filled from another keeper.
- **Keys begin with a six-hour period,** so that expiry drops whole ranges.

## Undo

This is the first design. [One rule](undo-by-one-rule.md) has since replaced its replay and its spare names.

Writing each old value back would overwrite later good writes. Undo replays an entry's history without the author, and writes the difference. Its writes are backdated, so a good write that is still on its way from a cut-off site wins when it arrives.

It keeps no state. A second run finds what is left to do, which is how a stopped undo resumes.

Tests with random jobs found names and numbers that wait for each other in a circle. `MovePlanner` therefore works in rounds, with spare names. Undo shares the planner of numbers, the rehearsal and the waves with `recover`.

## Measured

One run of `BadJobTest` with `-Dwrites=100000`, on five servers that shared four cores: 9.6 s to list the job's changes, 36 s for the dry run and 78 s for the undo. 35,970 users kept a good write. Four clients wrote as fast as they could throughout.

The rest is from three servers in one site, which shared four cores with the client. Each change replaced one `title`.

**A million changes to a million entries were undone in 245 s** (one run). Making them had taken 207 s, with builds on the same cores. One entry's history then took 0.6 s, with the command's start. The history took 37 bytes a change, and 52 in a run of 200,000.

The undo used to read each entry's past twice. It now plans only for entries whose names, numbers or unique values have changed, reads an event by its key, and keeps the list of gaps. Together, and not measured apart, those took 100,000 changes from 32.7 s to 27.8 s, in one run each. We had expected half. The profile is flat: a quarter of the undo's own time reads the history, and the largest part is the ordinary path of a write.

The cost to writes, in the second 60,000 of each of three alternating runs, with 64 connections. The two builds differ in much more than the history.

| | 0.5.0 | With the history |
|---|---|---|
| Seconds | 8.4, 9.5, 9.0 | 7.8, 6.0, 8.3 |
| CPU of all servers for a write, without the compiler, in µs | 293, 358, 338 | 308, 229, 321 |
| Share of that in the history's threads | | 4.8%, 4.6%, 4.7% |
| Bytes that the journal's thread writes for a change | 103, 103, 104 | 155, 156, 156 |

Two of three servers were keepers, so the share is smaller in a larger site. Noting the old values is not in it.

## Keepers that are reverted in turn

A keeper that mounts layers, or is emptied, has none of the missed changes in its journal, and fetches their events at a quarter of a core. Nothing kept the other keeper from being reverted meanwhile. The check before a revert now waits for that.
On real servers, 60,000 changes survived a revert with a mount, the emptying of every disk in turn, and two more reverts.

Just after a mount, a keeper learnt of its holes only once it had applied the journal's end, and could answer without a gap until then. It now answers in full only when it has compared heads since the last stretch that it passed over.

## How many keepers

A revert is safe only if a keeper goes on serving. With two keepers in all, that [refused ordinary maintenance](bugs/drain-of-two-fails-if-both-keep-the-history.md) in a cluster of one site. We weighed these options.

- **Let the last keeper go.** That loses history, which the check is there to prevent.
- **Have the test name other servers.** Operators would still meet the refusal, and `maintain --without` would not keep its word.
- **Hand the role on when a keeper is drained or down.** Servers would no longer agree on the keepers from the replicated entries alone, and each drain would wait for a whole copy of the history.
- **Three keepers in every site.** A cluster of several sites has keepers to spare, so it would pay disk and CPU for nothing.
- **Three keepers if there is only one site.** We built this first. A tester drained and emptied two of them while a second site joined. That retired the third, and [the history got a gap](bugs/second-site-retires-the-only-keeper-with-the-history.md).
- **The three oldest of the cluster keep it too.** Built. One may be down while another is reverted, and a server that joins retires none. At most one more server in the whole cluster pays the disk and the recording.

While a cluster is half upgraded, the servers of 0.6.0 can count two keepers in a site where the others count three. The first two are the same for all. A third that does not keep yet gives an error, which the check before a revert never takes for a yes.
