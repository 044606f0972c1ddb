# An undo put a member with a UID back past a later replace

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A job deleted an account that was a `uniqueMember` with a UID. Someone replaced the members. The undo exited 0, and she was in the group again.

**Cause.** The undo removed the bare DN, which is another value than the DN with a UID.

**Fix.** It removes each value that the group stores for that entry. The first try did only that, and a second run put the value back: the group no longer stored it, so only the history showed it. Each value of such a member that an earlier or a later change shows now counts as replaced too.

**Test.** `RemovedByNameUndoTest.staysOutAfterAReplace`, which runs the undo twice.
