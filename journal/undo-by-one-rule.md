# Undo by one rule

## The problem

The [first undo](history-and-undo.md) replayed an entry's history without the author, and guessed what each later edit had meant. It bred 44 bug notes. A dozen stayed open in which it exited 0 with a wrong value or an empty group, and its last fixes had caused three of those.

We wrote the check first. `UndoModelTest` plays random histories of three authors, and sends only the requests that are not void to a second directory. After exit 0 the two must be equal, and after exit 1 they may differ only in what was listed. With a whole history, a list is allowed only if no directory could hold the second one's entries. The old code failed 88 of 140 histories. Some of those only differ where the new rule does, as in the name of an added entry that stays.

## The rule

1. **An undo marks changes as void.** The mark is an empty modify of `cn=config`, whose event has the author and the span. The span ends at the mark, so the author's later work counts. A mark inside a later span does not count, which is all that undoing an undo does. An undo's own writes are always void.
2. **Each cell gets what its last change that is not void left,** or else what its first change found. A cell is one value in all its spellings, a name, or an entry's existence.
3. **A void add counts if a change that counts edits or names the entry.** So does what that add names. One pass over the history finds such uses. After its deletes the undo makes that pass again, and undeletes what was named meanwhile.
4. **Steps that wait for each other are one change,** of which the server checks only the result.
5. **What the history cannot settle is left and listed.**

Four readings of a request remain, each fixed by what the request did. A modify that swaps the author's only value is a replace. A rename that deletes its old name's values deletes those of the name that it would have found. What a server does by itself does not overrule the undo. A reset does not lift a permanent lock.

## What the history had to learn

Under format 6 an event also has the values that its change only wrote again, and the stamp by which an edit merges if that is not the change's. Without the first, nobody can tell who had the last word on a member. Without the second, a lock that beat a later unlock looks like an unlock that the author had not seen. For older events the undo lists exactly those two cases. It knows an older undo by its writes, which have always carried their span.

## What else we weighed

| Option | Finding |
|---|---|
| Marks only in the undo's writes | An undo that has nothing to write leaves no trace. If two jobs overwrote one value and the older is undone first, the second undo then puts back the older job's value. |
| One change for all entries that depend on each other | A job that deletes a unit of 100,000 people and imports them again would be one change, which is too large. So only true rings are groups, and all else goes in waves. |
| A wave for each step of a chain | A column that is shifted by one row is a chain as long as the file. Chains go 1,024 steps to a change. |
| A group on the condition that none of its entries has changed | With others editing, a group of thousands would never find them all at rest. The condition covers only each entry's name and the attributes that the change writes. |
| Always ordering by the edits' own stamps | A member's edit can have a version far below that of a replace which kept it. They are used only once some change has found other values than the one before it left, and never for members. |
| A removal from a group as a use | Whoever cleans up by hand would keep the job's entries alive. So would a delete of a child, if a deleted entry's add kept its parent. Neither counts. |

`recover` makes the same change for swapped values and for an undelete with other values, and orders them with the same search for rings. It keeps its own planner, which also chooses among places and adds entries again.

We had guessed that the code would shrink by 1,500 lines. It grew by about 800. The guesses went, but ends, bars, passwords and the stored forms of names each keep their rules, and the planner and the marks are new.

## What the check found in the new code

The first version passed, so we widened the check, and it found three mistakes.

- A replace of members that crossed an undo's write counted as not having seen that member, so the undo's value stayed. The replace now decides, and the undo goes back to the group.
- A rename that changes no value still keeps its name's value. Undoing it did not look at that attribute.
- In old history, a stored version was compared with the attribute's last void change, and not the value's. A member that someone had added again in between was removed, and not listed.

One limit stays. Format 5 has no event of a write that changes nothing, so once the author has overwritten that value, nothing shows it.

## Measured

Each history has 70 or more requests, of which the undone author sends about 30. Names, numbers and addresses come from a small or a large set. These are the histories that end with a list, of 50 for each cell. With a whole history of format 6 and no race, the test checks that each of them has a true clash, such as a name that two entries want or a parent that someone has deleted.

| History | 1,000 names | 4 names |
|---|---|---|
| One undo | 4 | 22 |
| With two cuts | 3 | 19 |
| Two undos | 4 | 20 |
| An undone undo, run again | 7 | 21 |
| A writer races with it | 3 | 20 |
| Killed and run again | 3 | 18 |
| Recorded under format 5, with cuts | 7 | 21 |
| A lost change | 50 | 50 |

An undo of 200,000 changes to 100,000 people, on two servers: 150,000 modifies, 20,000 member changes, and 10,000 each of renames, deletes and adds. Another client edited about 35 entries a second meanwhile. Both releases ran at the same time on the same eight cores of a busy machine, three times.

| Release | Seconds | Processor seconds of the servers |
|---|---|---|
| 0.7.0 | 69, 62, 70 | 142, 136, 156 |
| This design | 65, 59, 68 | 136, 137, 146 |

Every run exited 0, and left the directory as it had been. So did a run after the command and one server had been killed part of the way.

## Where it exited 0 and was wrong

Testers then wrote 15 cases in which an undo on real servers exited 0 with a wrong result, or ended its server. The rule held in all of them. The undo had applied it to too little: only to the entries that the author wrote, and only to the history as it stood at the start. The model had missed them because its requests had none of these shapes, and in one case because it copied the mistake.

| What was missing | What we did | What else we weighed |
|---|---|---|
| Changes made while it runs | One closing step. It waits until every site shows its writes, reads what has arrived, and goes back to the entries that both sides wrote. A new mark makes it begin again. | A lock against a second undo needs an owner and a way to expire, and would not have covered other writers. A roll call of all servers would make every undo wait for one that is down. |
| A replace that missed a deleted member | The replace's word on that member is derived from the member's own deletes. | Making a replace remove the links of deleted members would change what `undelete` promises. |
| A replace of classes, and whether a secret was there | Both are recorded when the write is made. | Taking them for doubtful would have listed every ordinary job that edits classes or gives a second factor. |
| Values that a void name has bound | They are listed, and an added entry stays. | The undo could write them anew. But its own writes are always void, so the next undo of that attribute would take them out again. |
| A long history | Short ones are read whole. A step that meets a long one starts again with room from one budget. | Waiting for room in the middle of a read would hold a page for each of 512 entries. Reading every entry twice would slow each large undo. |

We had hoped to leave the code smaller, and did not. Each gap needed its own way to find the entries that it concerns.

The model now also edits classes, makes corrections, races from another site, and runs a second undo between two steps of the first. It runs an earlier undo again after someone's undelete, as the manual says to. These histories end with a list, of 12 for each cell:

| History | 1,000 names | 4 names |
|---|---|---|
| One undo | 0 | 2 |
| With two cuts | 2 | 3 |
| Two undos | 0 | 4 |
| Two undos at once | 0 | 5 |
| An undone undo, run again | 0 | 4 |
| A writer races with it | 0 | 2 |
| A writer in another site races with it | 0 | 3 |
| Killed and run again | 0 | 2 |
| Recorded under format 5, with cuts | 0 | 1 |
| A lost change | 12 | 12 |

In one of those with cuts (seed 19), the list is not needed. Two sites had edited the same members, and the undo doubts their order.
