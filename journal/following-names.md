# Following names

**Status:** replaced by [Binding values to the entries that they name](bound-names.md).

This page is about format 2, where a rename edits the values. Format 3 [binds them to their entries](bound-names.md) instead. The repair in memory that
the last three sections describe was never released: it lost saved values, and was deleted. It is in commit `1c7b4b9`.

## The problem

`manager` and `owner` kept the old DN after a rename or a delete, so the next entry of that name inherited them. A member does not, because it
is [a link by ID](member-lists.md).

## Options

| Option | Verdict |
|---|---|
| Store them as links too | Not built. Links have three fixed kinds, and live in the target's record. Reading a user would then need an index seek for each DN attribute, and existing data would have to be rewritten. |
| Keep the text, and resolve it as it is read, through the keys that say who gave up a name | Not built. It alone is exact under partitions. But every read of a `manager` would pay for several lookups, an index on it would miss the new name, and nothing would tell a syncing client. |
| **The rename or delete edits the values** | Chosen. Reads cost nothing more, and it is what OpenLDAP's `refint` does. |

Every attribute with the DN rule gets an index, so a delete or a rename makes one seek in each. A subtree of over 4,096 entries is looked for by
one pass over those indexes instead.

## Stamps

A rename that wrote a plain replace would beat a new manager who was set elsewhere a minute earlier. Removing one value and adding another would leave
two managers. So a single value is restated at one above the last replace, where any real edit beats it and it erases no late add. Several values are edited by value, because two
renames of different owners must both hold. Each of those edits is stamped one above the value that it renames.

A delete notes in its own tombstone which attributes it emptied, and an undelete reads that note.

## Values that the rename has not seen

A manager that was set on one side of a partition kept the old name after a rename on the other, and the next entry of that name inherited it. Stamps cannot tell such a value from
one that a client wrote knowingly, for an entry that it will add next: the value may be the later of the two in time. Only the server that took the value knows whom it meant.

| Option | Verdict |
|---|---|
| End every value older than the rename, as for members that are text | Not built. It loses a manager who should follow, and misses a value that is later in time. |
| A server that applies a rename looks in its index for values that are left | Not built. It must tell them from later values in the same batch, and a catch-up that is written as files shows no state in between. |
| Store the entry's ID beside each value, and scrub | Not built. It alone survives every crash, at about 60 bytes a value, and a pass over all of them. |
| **The change says whom each value meant** (`Op.Refer`), and nothing is stored | Chosen. About 25 bytes in the journal, and one lookup on each server, off the write path. |

Each server compares the references that it has applied with their entries' present names (`LateReferences`), and repairs a difference by an ordinary write. The renaming server always
gets the value after the rename, so it finds the difference, and so does every other server that has both by then. Repairs made twice agree. They use the stamps above, so they lose to a real edit.
The same operation mends two more cases. A rename says whom its new values mean, so a rename of a person and one of her unit may miss each other. And a tombstone notes whom its entry named, so an undelete catches up.

## Removals that the rename has not seen

One side removed an owner, and the other renamed her. The rename removed the old text and added the new one with its own stamp, so she came back. A replace of the
attribute was undone in the same way if it was the earlier of the two.

| Option | Verdict |
|---|---|
| Store with each renamed value the texts that it had before | Not built. It is exact, but changes the record, and grows with every rename. |
| The rename says which text it replaced, and the remover looks for its own removal | Not built. Only one server could notice, and the text may have meant the next holder of the name. |
| **The rename keeps the value's version, plus one, and a removal says whom it meant** (`Op.Unrefer`) | Chosen. A replace then wins by its stamp alone. After a removal, `LateReferences` takes out any value for that entry whose version is lower, so a real add is safe. |

A repair repeats the removal's `Unrefer` with the first version, for the sake of a further rename that has not seen the repair. Versions are times unless a clock is behind, and then
they go up by one, so two renames would overtake a removal. A client's edit of a DN attribute therefore goes up by at least 16.

## What is left

- The list of references to check is in memory. It holds 131,072, and takes the first 32,768 from each core's share of a catch-up round. A value stays wrong if every server that could see the difference crashes within two seconds, overflows, or gets the value by a copy or a sweep.
- A value in a deleted entry keeps its text if the entry that it names is still deleted at the undelete, since that may be the next to come back.
- An undelete gives back a value that was removed elsewhere during the delete.
- In the minutes after an upgrade in which a server builds these indexes, its renames miss the values that it has not indexed yet.
