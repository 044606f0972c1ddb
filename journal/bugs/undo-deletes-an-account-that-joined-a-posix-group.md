# An undo deleted an account that had joined a POSIX group

**Found by:** a model, testing real servers after reading the code.

**How it showed:** a job added an account, and an administrator listed it by `memberUid`. The undo deleted it.

**Cause:** a `memberUid` names no entry, so only the group's history has the change.

**Fix:** before a delete, the undo reads the history of the groups that list the account's `uid`.

**Test:** `MemberUndoTest.anAccountStaysIfSomeoneElsePutItInAPosixGroup`.
