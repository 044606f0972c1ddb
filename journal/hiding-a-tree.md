# A large tree delete as one small change

Since format 5 the hiding [lists its entries](listing-a-tree.md), which replaces some of what follows.

## The problem

A tree delete of over 4,096 entries was [a series of changes](long-searches.md#tree-delete-stays-in-steps). Readers saw it half done, and after a failure it stayed so.

## Options

| Option | Verdict |
|---|---|
| One change with every entry | Tried earlier, with 30,000 entries. Reads and writes stalled for 2 to 3 s on a busy host, and that grows with the tree. |
| Stage the IDs in steps that show nothing, then commit them with one change | Not built. Nobody would have to take over. But the tombstones would then appear with no change of their own, and polls, the feed and the record of names all go by changes. |
| Delete the top first, and hide its orphans | Not built. A consumer of the feed would get a parent's delete before its children's. |
| **Hide the subtree with one change, then take the old steps** | Chosen. |

## The design

`Op.HideTree` leaves one key, which travels as the [record of former names](bound-names.md) does. A `Place` knows that it lies below a hidden top, and `EntryFinder` then gives no entry.
Member lists and DN values leave such entries out, while the names stay taken. The hiding ends when the top has one more delete than it had, which is true in any order of changes and stays true after an undelete.

The steps are the server's own writes (`TreeDeletes`), so they outlive the client's connection. Each tombstone gets the stamp of the hiding change, which lets `undelete` tell one tree delete from all others.
It also gets the stamp of its step. With only the first, a sweep would take a server that holds the hiding for one that holds the steps.

Every server looks at the hidden trees at a period of its own, between 10 and 30 s, and takes over if no step has come since its last look. Its first step goes before it lists the tree, so that the others see progress.

## Costs

- A write that needs a hidden name gets busy (51): an add of the top, or a value that names a hidden entry. Such a value must wait for the name's next holder, and cannot say so until the name is given up.
- Rights are checked before the hiding. An entry that someone else puts into the subtree between that check and the last step is deleted unchecked, and can be undeleted. One that arrives later is an orphan, as before.
- An entry that another site moved out beforehand is hidden until that move arrives. If instead it moved a unit in, and that ends as an orphan, a client that read everything in those seconds is not told of the unit's children by its next poll. That was [fixed later](bugs/poll-misses-unit-moved-into-a-hidden-tree.md).
- The hiding dates every group and every entry with a DN value, as a unit's rename does.
- Until the cluster uses format 4, a tree delete still goes in visible steps.

## Tests

`TreeDeleteTest` looks at a second server after each change, and has one finish what another began. `StoreModelTest` hides and ends trees at random. It found that entries which came back into view were not dated.

On three real servers of a busy host, a unit of 60,000 took 13 s to answer. No read on another server found a person after one was gone, and the slowest took 0.25 s. With the first server killed just after the hiding, another had finished 38 s later.
