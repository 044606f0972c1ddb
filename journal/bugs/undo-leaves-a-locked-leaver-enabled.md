# An undo left a locked leaver enabled

**Found by:** a model, testing real servers after reading the code.

**How it showed:** a job removed a permanent lock, and the help desk then reset the password. `undo` kept the lock lifted.

**Cause:** every reset ends a lockout by an empty replace of `pwdAccountLockedTime`, which counted as the last word on the lock.

**Fix:** another's write overrules a permanent lock only if it found or wrote one.

**Test:** `BarUndoTest.aResetDoesNotKeepAPermanentLockLifted`.
