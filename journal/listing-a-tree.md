# A large tree delete lists its entries

## The problem

A [hidden tree](hiding-a-tree.md) named only its top. What the delete meant was worked out later, by whichever server made the steps, and each step was a delete in its own right.
So a late step undid an undelete, an entry that was moved in was deleted with no check of rights, and one that was moved out came back after it had been read as gone.

The rule is now that of a small tree delete: one stamp, on the entries whose rights were checked, wherever they are, and on no others.

## Options

| Option | Verdict |
|---|---|
| Ignore a step's stamp when reading a record | No format is needed, but the meaning of stored records would change, and servers of two releases would disagree on who is deleted. |
| Check the author's rights again in each step | The rights may have changed since, and it does nothing for an entry that was moved out. |
| Let the hiding carry what its server had seen, and judge each entry by the stamp of its name | It is small, but a move replaces the old name, so nothing says any more that the entry was inside. |
| Stage the list in several changes | No limit on its size, but a failure leaves lists that nobody commits. Not built. |
| **The hiding carries the IDs, as runs** | Chosen. |

Only the last was built. The others were rejected by reasoning.

## The design

- `TreeListing` makes the list and checks the rights. A second attempt reads only what has changed.
- `HiddenTrees` keeps the list in keys beside the hiding's, and hides each listed entry.
- `TreeSteps` gives each listed entry the request's stamp, even one that another request has deleted too. Every server that takes over therefore writes the same deletes, and one undelete cancels them all.
  A step also has the request's version and proxy.
- The hiding ends when the top has that stamp. Another delete of the top no longer ends it.
- A step can now arrive for an entry that stays live. A layer drops the keys of what it deletes, so the store treats such a step as it does an undelete.

An entry that is added while the list is made is not on it. The first plan was to take such adds from the journal's tail as the hiding is stamped, but rights cannot be checked on that thread.
Starting again for each of them would never end under a steady load. So `ClosingTrees` starts again once, and until the hiding its server answers busy (51) to writes that enter or leave the subtree.

## Costs

- It needs format 5. A tree delete that begins before then has no list, and steps that are made before then keep their own stamps.
- The list must fit one change of 32 MiB. A run of consecutive IDs usually takes 2 to 4 bytes, so that is some 8 million runs. Beyond it the request is refused, and nothing is deleted.
- The list's keys stay for good. Every server holds 16 bytes a run in memory until the last step.
- What another server adds or moves in meanwhile ends in `cn=LostAndFound`, as after a small tree delete. It is hidden until its parent's step.
- The history lists a late step as a delete, though the entry stays.
