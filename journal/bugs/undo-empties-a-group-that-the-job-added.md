# An undo empties a group that the job added

**Found by** a model, trying to break other fixes on real servers.

**How it shows.** A job adds Eve, and a group with her in it. An administrator describes the group, and the job then puts Bob in Eve's place. The undo deletes Eve, takes Bob out, and says that it left Eve out. A `manager` goes the same way.

**Cause.** Since [the author's later edits of such an entry are undone](undo-leaves-an-added-account-enabled.md), the undo puts back a value that the author's own add wrote. The entry that it names counts as unused, and is deleted first.

**Fix.** The add of an entry that stays is not void, so the entries that it names stay too. See [the rule of an undo](../undo-by-one-rule.md).

**Test.** `AddedEntryUndoTest.whatTheAddOfAKeptGroupNamesStaysToo`.
