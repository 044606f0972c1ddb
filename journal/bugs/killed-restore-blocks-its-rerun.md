# A killed restore blocked its rerun

**Found by.** A model, while it tested the operator's tools.

**How it showed.** After a signal had ended `restore`, the same command said that the data directory was not empty.

**Cause.** The folder that it unpacked in stayed behind.

**Fix.** A restore holds a lock in that folder. The next one deletes such a folder if it can take the lock, and refuses if not.

**Test.** `BackupTest.aRestoreClearsAwayAKilledOneButNotARunningOne`.
