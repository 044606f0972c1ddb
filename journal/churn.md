# What has gone must stop costing

## The overload

One `bench revert` run had a sign-in p99 of 15 s and 11,517 failed sign-ins. It alone came after `bench wide`, which adds and
tree-deletes 11,000 groups. We suspected RocksDB tombstones, or stale index keys in a sign-in's `(member=DN)` search. Both guesses
were wrong: that search reads no index at all, and costs 5 µs in the store, the same as a search by uid.

It reproduced at the first try, with the trial started straight after the tree delete: p99 15,401 ms and 27,671 failed sign-ins.
Thread dumps of the reverted server had its network threads in `Orphans.<init>`. Four harmless things had lined up:

1. A deleted container is a *suspect* until the janitor has removed its children's names, which takes about 5 s. The trial's snapshot
   fell in that window, and the reverted server's janitor then had 160,000 changes to get through first.
2. LostAndFound is in no index, so while there was any suspect, it was a candidate of **every** search.
3. Learning whether it exists reads each name under each suspect: 10,000 of them.
4. That answer was cached in the `Tree`, which was replaced on every delete while there was any anomaly: 300 times a second.

A real orphan is a suspect for as long as nobody moves it, so one partition could have left a whole cluster like this for good.

| Option | Verdict |
|---|---|
| At apply time, check whether a deleted container has live children | Cures only this trigger, and puts a subtree's reads on the apply thread. Not built. |
| Test the filter on LostAndFound's fixed record first, and ask whether it exists only on a match | Chosen. A sign-in never asks. |
| Replace the tree only if the deleted or renamed entry is itself an orphan, a rival or a parent | Chosen too. It costs one read for each delete while there is an anomaly, and a large batch just assumes the worst. |

The same trial on an idle machine with 300,000 entries, alternately, just before the fix (fd0a524) and with it (d20f585):

| | Before | After |
|---|---|---|
| Sign-in p99 in the worst 5 s, ms | 15,139; 15,204; the third run gave up on a bind | 148; 82; 56 |
| Failed sign-ins | 1,384; 5,432 | 0; 0; 0 |

## The same class of fault elsewhere

| What stayed | What it cost | Now |
|---|---|---|
| Any orphan or name conflict | Each rename or delete anywhere emptied all kept member lists | Fixed with the above |
| Links to deleted groups, in a member who is not written again | One read for each, in every groups search | A read of more than 8 links samples one, and hands the record to the janitor if it is dead. Rewriting all members at the delete would cost a million writes for a large group, to save each one read |
| Deleted and replaced values in substring lists | Every search that matched them, for ever. Fernwood's devices alone turn over 300 a second | The janitor counts them. Once they outnumber the entries, the index is built again under a new number. Taking one value out would rewrite up to 70 lists of up to 64 KB |
| Removed `memberUid` values | Passed over on each read of the group | The list is kept until the group's record changes |
| The names that a tree delete's earlier steps freed | Each step passed them all, so the delete was quadratic | The subtree is listed once |
| The write tail's hash tables, after one huge change | Each trim walked the empty table | Linked maps |

Automatic rebuilding made an old hole matter: a parked search held the number of an index that could be dropped under it, and would
have missed entries in silence. It now checks after each read that its index is still the current one.

Looked at by reading the code, and left:

- **Merge operands on a hot key.** Reads come from the cache, which folds on write, and the janitor rewrites the record every 5 s.
- **Stamps of removed memberships** stay in the member's record while the group lives, about 30 bytes each. Convergence needs them.
- **Tombstones** are passed by a scan until they are purged.
