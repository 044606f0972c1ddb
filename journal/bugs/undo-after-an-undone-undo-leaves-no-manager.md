# An undo after an undone undo left no manager

**Found by** a model, trying to break the fixes to `undo` on real servers.

**How it showed.** A job added Eve, and made her Ann's manager in place of Bob. The job was undone, then that undo, and then the job again. Ann had no manager. No release has the bug.

**Cause.** The first undo deleted Eve, and so only added Bob to Ann. The second only removed him. The third took that for someone's word on Bob, and removed Eve's value as the job's.

**Fix.** Where an earlier run has left a value of the author's, an undo of that run which only removes what it put back counts as the author's own work. So Bob returns. Counting every undo of an undo so would be simpler, but the same command also takes back the operator's other writes.

We tried the same for a group's members. Each has its own version, so the third run's removal sorted before the second run's, and a fourth run took Bob out again. There the second undo stays the last word on Bob, so the group has neither him nor Eve, and the undo does not list it. That is open: the script `undo-after-an-undone-undo-empties-a-group` shows it.

**Test.** `SuccessiveUndoTest.aValueThatGaveWayToAnAddedEntryReturnsAfterAnUndoneUndo`.
