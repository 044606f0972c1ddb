# Remembering the numbers of deleted entries

## The problem

A server passes over a number of its pool if an entry has it, and it asked the index. A deleted entry leaves the index, so its imported or hand-set number was given out again.

## Options

| Option | Verdict |
|---|---|
| Let an import claim the pools that it touches | It does nothing for numbers set by hand, or for earlier imports. |
| Keep deleted entries in the two indexes | Stores and layers of 0.6.0 have lost those keys, and its servers send such layers during an upgrade. |
| Read the recycle bin into memory | Every start would read the whole bin before the first new account, and a purge would free the number. |
| **Each store notes the numbers for itself, and how far it has read** | Chosen. |

Only the last was built. The others were rejected by reasoning.

## The design

A number is held if the index lists an entry that has it, be that live, hidden or just deleted, or if `DeletedNumbers` has a note of it.
The index loses a key only when changes become a layer. So a number is given out only once `HeldNumbers` has read the deletes of all layers, whether they were made here, mounted or seeded.
A chore does that in the background, and a write that gets ahead of it waits. A fold makes the notes too, so no purge comes before them.

The chore looks up only those deleted entries whose rows in the layers have a number, since the base keeps its keys until the fold. [The aftermath of a mount](aftermath-of-a-mount.md) says why.

The notes are the store's own. They are in no change, layer or digest, and 0.6.0 does not read them. If that release runs on the store for a while, the position is merely older.

## Costs

- A key for each such number, for good.
- After the upgrade each server reads its recycle bin once. An add that needs a number waits for that, and gets busy (51) if it takes over 10 s.
- Numbers of entries that an earlier release has purged are not known.
- After over 10,000 changes, the chore also lists the deletes of the older layers, since [a number can come after its entry's delete](bugs/number-that-comes-after-a-delete-is-given-again.md).
