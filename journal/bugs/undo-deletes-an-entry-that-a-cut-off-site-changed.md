# An undo deleted an entry that a cut-off site had changed

**Found by:** a model, testing real servers after reading the code.

**How it showed:** a far site gave a job's new account a password and a group during a cut. An undo in the near site deleted the account.

**Cause:** the undo judged by what its server held, and a delete beats every concurrent change.

**Fix:** while a site is unheard, the undo voids the entry's password, deletes nothing and exits 1.

**Test:** `OthersChangesUndoTest.nothingIsDeletedWhileASiteIsUnheard`.
