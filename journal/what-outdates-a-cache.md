# What outdates a cache

Three bugs of 0.6.0 had one shape: code assumed that every change is small and comes by the live path. So each cache and derived value of the store was read against
three other ways in: a replay after a crash, a change so large that it is applied as a layer, and a mount of another server's layers.

## The rule

Whatever keeps something that it read notes the applied USN first, and later asks `StoreHistory` what has happened since. Every batch and every mount passes through
`PublishedState.publish`, which enters it there before it can be read, and a mount counts as a change of everything. No cache outlives its run, so a replay starts with none.

| What is kept | What outdates it |
|---|---|
| Records, names, term heads and summaries in `ByteCache` | Each key that a batch writes. A mount bars its keys. It empties the cache if they are too many, or if the indexes have changed since. |
| Parts of terms, and the ended tenures of a name | `TermVersions`. A mount changes all. |
| Parts of substring lists | `LayerStack.pieceVersion`: each seal, mount and fold. |
| `EmptyIndexes`, `anyDanglingName`, `LateAdds`, the set of configuration entries | They only grow by batches, and are read again at a mount. |
| The places of parents in `Tree` | A batch that reshapes the tree, which every mount does. |
| `MemberLists`, by reference; `OverruledLinks`; `TextListing` | The history's memberships and texts, which a mount cuts off. |
| `MemberLists`, of `memberUid` | **Was the USN in the group's row.** Now `StoreHistory.mayHaveChanged`. |
| `Anomalies`, `HiddenTrees` | They may hold too much. A mount's survey adds to them. |
| `RecentlyFound`, `MemberHints` | Nothing: they are guesses, which are checked. |
| `EndedTexts` | The history clears it at a mount. |
| `Moment`, `Cursor`, `EntriesOfClass`, and the callers and configuration of `security` | `mayHaveChanged`, `groupVersion` and `configVersion`. |
| `PendingEntry`, an entry with its unapplied edits | **Was a change of name or memberships.** Now any difference in the stored record. |
| `uSNChanged` of a group, which outdates the copies of clients | **Was its row, or a mount that moves names.** Now every mount of another server's layers too. |

## Options for the stripped row

A group's members lie outside its row. A layer can lose that row to a newer layer, which its receiver may skip.

| Option | Result |
|---|---|
| Never strip a group's row. | Not taken. Layers that 0.6.0 has stripped are kept for 14 days, and it goes on making them during an upgrade. |
| Let the mount find the groups by their members' keys. | Not taken. A removed member by reference has no key, so each mount would have to decode every row. |
| Date every group at each such mount. | Taken. It needs no new format. A mount with even one delete or rename did so already. |

The first guess for `PendingEntry` was to drop the kept entry whenever the tail skips a change. That leaves the values of a second add, and of a rename that loses. Comparing the record covers all of them.

## Fixed buffers

These were read, and only the first was wrong.

| Buffer | Longest input |
|---|---|
| `CachedStore.collect`, 139 bytes | A former name, of any length. The buffer is gone. |
| `LastKeys`, 139 bytes | Keys of attribute indexes, which are cut to that length. |
| `CachedStore.postings`, and the readers of entry keys | The first compares the length, and entry keys have eight bytes. |
| `BaseTables.getSmall`, `TableWriter`, `Chunks`, `Ring` | They read again, grow, take a chunk of their own, or leave the item out. |
| `RecordPacker`, `StateFields`, `TextColumn` | Longer input takes a plain encoding. |

## What checks it

`StoreModelTest.soItIsAfterUnusualSteps` adds long former names, changes of 60,000 parts, schema changes, and layers that are stripped by way of a third server.
Its first four seeds find the stale list, and the short buffer, if either fix is taken out. The buffer took three tries. A change of 33,000 small parts was too light to become a layer,
and the random steps soon made a conflict, after which a mount does not read that key. So each history begins with the unusual steps. It has no `Writer`, so `PendingEntry` is left to `TailTest`.

## Costs

None was measured, and no format changes.

- After a server mounts another's layers, its polling clients read every group again, and every entry with a value that names another.
- Entries share the history's 131,072 slots, so a kept `memberUid` list is read again about once in so many writes of other entries.
- A hot entry lays its unapplied edits over its record again after each batch.
