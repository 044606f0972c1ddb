# Running beside one release

## The problem

A review by a model counted 67 branches, in 49 classes, that served running servers of 0.6.0 or 0.5.0. They held a second commit protocol for conditional writes, a second meaning of a membership's end, and writers for three formats. Each fix had to be right under all of them. Four known issues needed such a server to show at all.

## The decision

Only 0.7.0, at format 5, runs beside this release. Old *data* is another matter: disks and backups of every format open, and an old change keeps its meaning, because a reverted server can deliver one at any time.

An old disk rises to format 5 at its gate. That is a replicated record, which a server of 0.6.0 cannot apply.

| When it may rise | Finding |
|---|---|
| At once, as it rose to format 3 before | A server of 0.7.0 in a cluster of format 4 links to both sides, and would pass the record to 0.6.0. The old servers would also serve on, as if cut off. |
| Once its site has answered, as before for format 3 | The same, in the other sites. |
| **Once every listed server has answered** | No older server can link, so an answer proves the upgrade. Each answer is also a pull, so all their old changes are in before the first new write. A dead server must be removed first. |

Some comparisons with old formats stay, because they run before the rise: in `GateRule`, in `LayerFetch`, and in `RunSecrets` for a secret that 0.6.0 made.

A seed is still refused to the older release, even while the cluster has format 5. It is a copy of a server's own files, and those need not wait for the cluster's format. The refusal loses nothing: the asker is about to be upgraded anyway.

## Tests of old data

Twenty test classes made old data with the old writers. Stored journals would be exact, but the random models make new changes for each seed. So the test fixture `OlderFormat` turns today's change into the old one, and asserts that the result needs no later format. That assertion caught seven cases that undeleted under an old format only by accident. `FormatTest` still opens the real disks of each release.

## Tree deletes of format 4

Their steps hold by themselves, so a late one deletes entries again after an undelete. A disk from before format 5 that is in the middle of one is refused. The first idea was to refuse in `Directory.open`. That would have closed backups too, and a new disk that crashed while it replayed such a delete. So the server decides, by the disk's format, from the store and the journal's tail. A tree without a list that arrives later is still carried out, by today's steps.

Left: a snapshot that holds a whole second run of the steps, which no other server ever had.

## Repairs run once

Three repairs mend what old imports left. Each run of each server repeated them, and one read every group, 10 to 30 s after every revert.

| Where "done" is kept | Finding |
|---|---|
| An attribute in `cn=config` | Clients, exports and read-only servers would see it, and every new cluster would make a write by itself. |
| Each store's own note | Every server does the work once, and again after each revert to an early snapshot. |
| **A mark in the ledger** | No client sees it, and it follows the repairs in the journal. |

Old data can come back after the mark in two ways. An undelete can bring a flawed group, so its server looks at that entry. A reverted server can deliver a change from before format 4, the last that could write such a flaw, so every server that journals one searches again. The mark waits for format 6, since 0.7.0 does neither.

Both triggers live in memory. A crash within half a minute of the undelete loses the first. An old change that every server gets only in bulk misses the second. The group then stays as the old release had it.

## Read-only servers

The move to a new format did not wait for them. One that was upgraded last was shut out, and signed in leavers for up to 72 hours.

| What holds the move | Finding |
|---|---|
| A line in the changelog | That was 0.7.0's answer. |
| Old read-only servers that are linked now | The last full server's restart unlinks its followers just when the move is decided. |
| **Permits that do not name the new format** | A read-only server answers only under a permit, so this is exact. A dead one holds the move until its permit ends. |

These options were weighed by reasoning, and only the chosen ones were built.
