# A second undelete revived leavers

**Found by** a model, testing the operator's tools on real servers.

**How it showed.** `undelete --subtree`, run again, brought back a nurse who had left before the mistake, with her groups.

**Cause.** It took the newest run of deletes that was still in the bin.

**Fix.** `SubtreeChoice` also counts the deletes that have been undone. See [undo](../undo.md#a-second-undelete).

**Test.** `SubtreeChoiceTest.aSecondUndeleteLeavesTheLeaversAlone`, and its three neighbours.
