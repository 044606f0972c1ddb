# A shorter manual

## The problem

Before 0.6.0 the manual had 65,500 words. Each fix had added its own sentence, so operators' pages mixed steps with thread counts, thresholds and the outcomes of rare races.
Terms were defined only on the page about the protocol, and nothing said whether the product could replace another directory.

## The options

| Option | Result |
|---|---|
| Shorten every sentence | Rejected. The pages were already terse, and that was what made them hard to read. |
| Drop every rare case | Rejected. Most are limits that somebody's client or access rule can meet, and the manual is their only record. |
| Remove repeats, what `--help` says, internals on operators' pages and past trials | Chosen. A glossary, a comparison and a checklist were added. |

The manual does not link to the journal, because the packages carry only the manual.

## What the manual no longer says

The rest of this entry keeps the passages that left it, as they stood for 0.6.0. They describe tuning and mechanism, which may change without notice.

### Repairs

A server checks its files whenever it reads, compacts, copies or backs them up. A part that the disk cannot read counts as damage.
It also scrubs them from the disk itself, in the background at 16 MB/s, from 5 seconds after it starts serving: a small directory about every minute, and 25 GB about once a day.

| What is damaged | The repair |
|---|---|
| The entries | It copies a peer's files, checks every block, and adds the changes that only its own journal holds. |
| The journal, where the entries already reflect it | It keeps its entries, and drops the journal up to the damage. A peer that needed that part gets it elsewhere, or re-seeds. |
| The journal's last seconds | It copies a peer's files, and adds what it can still read. |
| The identity | It keeps its data, and passes the gate under a new invocation ID. |
| The summary | It reads the journal again, or copies a peer's files if the journal has been trimmed. |
| The entries of every server | They exchange the sound parts of table files that they have in common, from an import or a copy. |

The damaged files stay in place until a copy holds all that they had shown, so a repair needs room for both. They are then
kept in `damaged-TIME` in the data directory, which you can delete. A copy from the other side of a whole restore is never taken.
If no copy holds the damaged end of a journal, the server waits for its witnesses, and the status names them. If one of them has a new token, both copies of a saved write may be gone, so both servers wait for `ratchet reopen`.
A server whose repair kept every change can still open servers that were reverted. If it lost part of its journal and all the others were reverted, all wait for `ratchet reopen`.

### Drains and the admin port

`drain` makes these servers, or those of `--site NAME`, fail `/ready`. Five seconds later they finish
their writes and close their LDAP ports, but go on replicating. It exits 0 once all that they hold is on
two other serving servers, and all that each would need after a revert answer it. It drains nothing if their site is cut off, or if fewer than two others serve and are ready for writes. It counts again before it closes the ports, so of several commands at once some or all may be refused.
A name that several servers have, as clones may, is refused by every command: give the address.

A restart of the process ends a server's drain, and so does a revert that changes its token or replaces its data directory.
The drain outlasts any other fault. `ratchet drain --end` ends every drain that is left. It names each server that it cannot tell, and exits 1 if you named that server or its site.

The port keeps 512 connections. Beyond that it closes the stalest one of the host that has most, so
a flood of slow clients does not take `/ready` down. It does not take pipelined requests.

### Whole restores

`--whole` begins a new *epoch*. A disk or VM snapshot from before it cannot replicate with the restored
servers, so it cannot bring the later changes back. Such a server stays closed, and its status says to
move its data directory aside. One that is still serving closes when it meets a restored server, and
remembers that through restarts and cuts. So the command refuses while it reaches a serving server that the
backup or `peers` names and `blocked-peers` does not. It needs the server's configuration for that. Rehearse
on a fork. Servers that were removed before the backup stay removed, except the one that is started on the restore.

A restore closes the epoch that its backup came from. Two restores of one backup are rivals, and so is one of a backup from before the last restore.
A disk that starts beside a serving rival stays closed. If two rivals meet while both serve, both close, since no clock can be trusted to say which is the later.
Run `ratchet reopen --server NAME` with a server of the one to keep. The others of that restore open with it.

Numbers such as `uidNumber` that were given out after the backup may still own files. Whether one is
given out again depends on the backup:

| Backup | Numbers given out after it |
|---|---|
| From 0.4.0 or later | Never come again, unless over 24,576 pools were claimed after the backup. That is 50M numbers, or 23 restarts of all of 320 servers. Each restore sets aside 3.3% of all numbers for this. |
| The same, but another whole restore has been made since the backup | Those given out after that other restore are at risk in about 2% of restores. |
| From 0.3.0 or earlier | Each pool of 2,048 numbers that is used after the restore repeats one with a chance of *k* in 999,000, where *k* pools were used after the backup. With 1,000 on each side, expect one. |

### Files in the data directory

| Path | Content |
|---|---|
| `state-N/cluster` | The disk format (1) and the cluster's ID. A directory of another cluster or a newer format is refused and left as it is. |
| `server-key` | The server's own key, by which it gets the cluster secret again after a revert. |
| `cluster-settings` | A copy of the cluster's settings, for the next start. |
| `state-N/identity`, `marker-*` | The invocation ID and the last token, and a file whose inode and ctime show a copy. A `chown` or a move to another file system counts as a copy, so do those a server at a time, or run `ratchet reopen` afterwards. |
| `state-N/journal/`, `summary` | Changes in checksummed segments of 16 MiB, which are compressed once they are full, and a digest that shortens the start. |
| `state-N/entries/` | The entries and indexes; see storage. |
| `state-N/damage` | A note that keeps damaged files out of service until they are repaired. |
| `tmp-*` | A copy that is being sent or received. |
| `fetched-layers/`, `fetched-seed/` | Files from other servers, which let a catch-up or a copy go on after a restart. They go once the server has caught up. |
| `damaged-TIME` | The last damaged state that a peer's copy has replaced. Delete it when you like. |

### Rotations

Every server must answer, and none may still be joining, or the command changes nothing. `--without SERVER` leaves out one that is
down, or by its address one that is joining. The command writes the new secret into the credentials that it runs with, so it refuses to run on a server that it leaves out.
If a rotation is cut short, both secrets work and the status raises an alarm: run it again.
Of rotations that are run at once, one goes on and the others may be refused.
`ratchet secret show` lists the secrets of each server by number.

It closes only on proof: each rotation signs a notice with the old secret, and servers show the notices
of the last 500 rotations. A secret that 0.4.0 made has none, so a server that missed that rotation only warns.

### Undelete, recover and undo

`--subtree` undoes one tree delete: the one that took the entry, or if the entry is live, the last one below it. People who were deleted by other requests stay deleted.
If the entries were deleted one by one, as `ldapdelete -r` does, the bin cannot know where the mistake began. The command then lists the deletes with their times,
writes nothing and exits 1. Add `--since 2027-01-06T08:30:00Z` to take all deletes from that time on.

It is safe to run the command again: it brings back only what is left of the same tree delete. An entry that had lost its name in a conflict comes back as the loser that it was.

Deletes that were made before every server was upgraded from 0.3.0 are not in the bin.

The command unpacks the backup in `$TMPDIR`, or else `/var/tmp`. If it is killed, the same user's next `recover`, or `export` from files, deletes what it left there. Give entries the names that they have in the backup. Each is
found in the cluster by its `entryUUID`, and only the attributes that differ are written.

The command settles all names and numbers in one plan before it writes. `--dry-run` prints that plan, with the same problems and exit code. It cannot foresee what clients write meanwhile. If the command is ended, run it again.

- **A live entry** keeps its present name. Its password and its locks stay too, unless `--attribute` names them.
  An auxiliary class that its password needs is kept, and one that requires a password which it has lost is left out. Both are reported.
- **A `uidNumber` or `gidNumber`** comes back if it is free, or if its holder gets another from the same command. Entries that hold each other's numbers get theirs in one change, so none is ever shared.
  An entry whose number is taken keeps the one that it has, gets its other values, and is reported.
- **A deleted entry** is undeleted, so it keeps its latest password, locks and memberships. It gets the name that it was deleted under, or else the backup's. If the backup's parent stays deleted, it goes below the entry that has that name now.
  An orphan comes back as an orphan, and a conflict's loser as a loser. An entry stays deleted, and is reported, if it finds no name or no number.
- **An entry that the bin no longer has** is added again with its old `entryUUID`, `objectSid`, password and locks. Its memberships then have to be recovered from its groups.
  It may lack an attribute that its class requires, as an emptied group does. Two commands that add it at once, also in two sites that are cut off, give one entry.
  If another site has undeleted it meanwhile, the added one replaces that.
- **Members, managers and other DN values** are put back under their present names. One whose entry is deleted is left out and
  reported, and the command exits 1. A newer entry of the same name does not get the membership.
  A member that gave no role in the backup is kept if the group still has it, and is otherwise reported too.
  So is a value that named no entry then, once an entry has taken its name.
- **A large group** is written in steps of at most 65,536 members, additions first.
  The server takes groups of 860,000 members for each GiB of its heap, but at least that many and at most 13M.
- **An attribute that was renamed** is found by its OID. If its name and its OID now belong to two attributes, both are left as they are, and reported.
- **An object class** whose name the schema no longer has is found by its OID, and written under its new name.
- **An attribute that the schema lacks** is left as it is, and reported. Recover `cn=schema` to put the backup's definitions back.
- **Values added since the backup** are removed from the attributes that are recovered. Entries added since are left alone.

Other people's later changes stay, and each is listed. Someone who has replaced an attribute has the last word on all its values.
Their changes also win if they arrive during or after the undo, as from a site that is cut off. The exception is an entry that the undo deletes, which is then in the recycle bin.
After a cut, run the undo again. That brings back the changes of that site which the author's own had beaten. You can also run it again with an earlier `--since`.

The two oldest servers of each site keep the history, in `history` within their data directories. They record it in the background, and fetch from each other what they have missed.
`maintain`, `drain` and `status --safe-to-revert` hold a keeper back while the others are still fetching. A small change takes about 50 bytes, so the default size holds about 200 million.

On a small disk the history also takes no more than it leaves free. It can always have a twentieth of the disk.
