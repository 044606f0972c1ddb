# Giving a membership an end undoes its removal

**Found** by a model that read the code for broken promises, and tried them on real servers. One site removed two members, and the other later gave them ends. Both were back after the heal.

**Cause.** Every new end stamped its member again, to beat a removal by a server that knew only the old end.

**Fix.** An edit of an end writes no member: see [the merge rule](../one-rule-for-ends.md).

**Test.** `MergedEndsTest.anEndUndoesNoRemoval`, also for a member that is stored as text.
