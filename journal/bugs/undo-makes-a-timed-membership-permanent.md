# An undo made a timed membership permanent

**Found by:** a model, testing real servers after reading the code.

**How it showed:** a job gave a timed membership to an account that was then deleted. After an undo and an undelete, it was a member for good.

**Cause:** no write can remove a deleted member, but the undo removed its end.

**Fix:** the end of a deleted member stays, and is listed.

**Test:** `EndUndoTest.aDeletedMemberKeepsItsEnd`.
