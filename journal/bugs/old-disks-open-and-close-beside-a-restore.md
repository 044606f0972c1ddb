# Old disks opened and closed beside a restore

**Found by.** A model, in fault testing of unchanged 0.4.0 servers as separate processes.

**How it showed.** Two servers were reverted to before a whole restore. They opened again and again, and signed in a deleted user.

**Cause.** Meeting the restore ended the run, and only that run knew why.

**Fix.** `Membership` stores the later epoch with the identity before it ends the run.

**Test.** `DismissalHistoriesTest.serversThatMetARestoreStayClosedWithoutItUntilAnOperatorGivesItUp`.
