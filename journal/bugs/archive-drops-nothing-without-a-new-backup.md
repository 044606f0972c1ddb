# The archive drops no old file until it has a new backup

**Found by** a model that read the code.

On a disk with no room for a backup, nothing was ever freed.

**Cause.** Old files were dropped only after a backup.

**Fix.** They are dropped before it too.

**Test.** `ArchiveTest.oldFilesGoThoughNoNewBackupCanBeTaken`.
