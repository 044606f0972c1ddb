# Two restores at once both succeeded

**Found by** a model, testing the operator's commands on real servers.

**How it showed.** A plain restore and a whole one into one directory both exited 0, and the server would have started from the whole one.

**Cause.** The two put their states in place under different names. A whole restore also moved a lock file first, so a kill between the two moves left a directory that its rerun called not empty.

**Fix.** Every restore appears by one rename to `state-1`, which fails if that exists.

**Test.** `BackupTest.everyRestoreAppearsByOneRenameToOneName`.
