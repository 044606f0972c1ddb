# Undo

**Status:** partly replaced by [`recover` makes one plan](one-plan.md).

## The problem

Deleting a unit of 4,000 users could not be undone. [Tombstones](tombstones.md) now keep their entries, but something had to choose among them.
An emptied group leaves no tombstone at all.

## Which entries make a subtree

A unit's tombstones include everyone who has left it in 180 days. Bringing those back would let leavers sign in.

| Option | Verdict |
|---|---|
| All tombstones below the entry | Not built, for that reason. |
| Those of the same change | Not built. A tree delete takes one change for each 4,096 entries, and `ldapdelete -r` one for each entry. |
| Always ask for a time | Exact, but in the usual case it is one more thing to get wrong. Kept as `--since`. |
| **The last run of deletes** | Chosen: one author, no pause over 10 s, and for a tree delete only changes of several entries. |

A leaver whom the same account deleted seconds before an entry-by-entry delete cannot be told apart. `--dry-run` shows the list.

The bin has no index of its own. Each question reads the tombstones' index and the untidied changes, so it costs a read for each tombstone and nothing on the write path.

## Recovering from a backup

Exporting the backup and sending the LDIF would have needed no new code, and gives the wrong answer. A member who has been renamed since would
dangle, and a member who has left would pass the group to the next holder of the name. So the command sends each DN value as an `entryUUID`,
and the server names it as it is now.

Recovering a live entry leaves its password and locks alone unless they are named. Otherwise putting back a unit's telephone numbers would enable
everyone who has been disabled since the backup.

The writes skip the password policy, since it would give an old hash today's date and refuse schemes that the import had kept.

## One run

On four servers in two sites, on a busy machine, a unit of 4,500 users came back in 4.4 s, the command's start included. A user who had been deleted a moment before the tree delete stayed deleted.

## A second undelete

"The last run" was taken from the bin, and an undelete takes its run out of the bin. So the second time, the last run was the leaver of last month.

| Option | Verdict |
|---|---|
| Refuse a live entry as the top | Not built. It is how an emptied unit is refilled, and how a command that was killed is finished. |
| Keep a list of undone runs | Not built. It is new replicated state, for something that the entries already say. |
| **Count undone deletes too** | Chosen. A live entry keeps its cancelled deletes, and its `modifyTimestamp` is never before them, so one search finds those that matter. |

A cancelled delete has no author, because an undelete may arrive before its delete. Adding one would change the stored bytes that servers of two versions compare.
So the rest of a half-undone run is recognised only if it is a tree delete: changes of several entries, from one server. Otherwise the command refuses, and gives the time for `--since`.
We first meant to guess the author from the newest delete still in the bin. After a complete undelete, that is exactly the leaver's.

## A conflict's loser

Whether a live entry has lost its name is derived from its rivals. A tombstone has none, so a loser came back under the plain name.

| Option | Verdict |
|---|---|
| Derive it from the other tombstones | Not enough. An undelete gives the winner a new stamp, and the loser then looks like an earlier entry. Kept for the tombstones of 0.4.0. |
| Go by the name in the backup | Not enough, since the conflict may be later than the backup. Kept for the same tombstones. |
| **Mark the loser as it is deleted** | Chosen. It also keeps a loser from inheriting the name between two steps of a tree delete. |

## Swapped numbers

| Option | Verdict |
|---|---|
| Let every write share a number with an entry that the command recovers, as `follow` does | Not built. If that entry's own repair is refused, two accounts keep one number. |
| Give one entry of a ring a spare number | Not built. We expected a modify to draw one from the pool, but it does so only as the entry gains its class. |
| **Share a number only within a ring** | Chosen. The writes set nothing else, and a ring that is refused is turned back. |

A first version looked for rings within each request of 256 entries, and would have missed a pair that two requests carry.

An entry in the bin may hold a number that another has now.

| Option | Verdict |
|---|---|
| Add it again from the backup | Not built. It would lose its memberships, and get its old password. |
| Undelete it with the shared number, and repair it next | Not built. If the repair is refused, two accounts keep one number. |
| **Let the undelete write the backup's number** | Chosen. It wrote the number again anyway, so the change has the same form. |

## No guess at where a mistake began

The run of deletes was a guess, and a test showed its price: a nurse who had left three seconds before her unit was deleted entry by entry came back, and signed in. Any other pause only moves that window.

| Option | Verdict |
|---|---|
| Record each tree delete's top in its tombstones | Exact, but it is a new stored field, and the tombstones of the last 90 days lack it. |
| **Read one tree delete from the stamps, and ask for a time otherwise** | Chosen. |

The entries of one change share a stamp. A change that finishes a delete has one entry whose parent it left. A change with several such entries is a step of a large tree delete, and belongs to the nearest finishing change above it.
So a sub-unit that was closed a second earlier stays closed, which the old rule also got wrong. Time is used only to stop and ask: steps from another server, or over a minute apart, are of another request.
An entry that a second server had deleted by itself stays in the bin.
A tree that is [hidden first](hiding-a-tree.md) has one stamp throughout, so steps matter only for deletes from before format 4. While such a tree is on its way to the bin, `undelete` and `recover` refuse to plan: its entries would seem gone, and be added again with their old passwords.

**Cost.** After `ldapdelete -r` the operator must run the command twice: once for the list, and once with `--since`.
