# An undo after an undone undo empties a group

**Found by** a model, trying to break the fixes to `undo` on real servers.

**How it shows.** A job adds Eve, and puts her in a group in place of Bob. The job is undone, then that undo, and then the job again. The group has neither, and the undo exits 0 without listing it. 0.6.0 does the same.

**Cause.** The second run's removal of Bob counts as someone's word on him.

**Open.** [The fix for other values](undo-after-an-undone-undo-leaves-no-manager.md) was tried for members, and made a fourth run take Bob out again. `ReplayOrder` would have to place a run behind every undo of an earlier run, for each member. That was not built.

**Test.** The script `undo-after-an-undone-undo-empties-a-group` is expected to fail.
