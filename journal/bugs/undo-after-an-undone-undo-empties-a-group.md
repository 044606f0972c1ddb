# An undo after an undone undo empties a group

**Found by** a model, trying to break the fixes to `undo` on real servers.

**How it shows.** A job adds Eve, and puts her in a group in place of Bob. The job is undone, then that undo, and then the job again. The group has neither, and the undo exits 0 without listing it. 0.6.0 does the same.

**Cause.** The second run's removal of Bob counts as someone's word on him.

**Fix.** An undo's own writes are always void, and undoing it only takes its mark away. See [the rule of an undo](../undo-by-one-rule.md).

**Test.** `SuccessiveUndoTest.soDoesAMember`.
