# An undo always exits 1 if an added entry once had a unique value

**Found by** a model, trying to break other fixes on real servers.

**How it shows.** A job takes Ann's unique `mail` and adds Eve with it. An administrator edits Eve, and the job gives her another address. The undo gives Ann hers, but also tries to give it to Eve, and exits 1 on every run.

**Cause.** That of [the emptied group](undo-empties-a-group-that-the-job-added.md): a value that the author's own add wrote is put back.

**Fix.** Both entries have a right to the value, so no run can end with 0. The older one gets it, and the other is listed until someone gives it a value. See [the rule of an undo](../undo-by-one-rule.md).

**Test.** `UniqueUndoTest.aValueThatAKeptAddWantsTooGoesToTheOlderEntryAndIsListed`.
