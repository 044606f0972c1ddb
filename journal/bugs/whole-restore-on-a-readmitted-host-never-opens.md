# A whole restore never opened on a server that the backup listed as removed

**Found by** a model, testing the operator's tools on real servers.

**How it showed.** A server was removed, a backup was taken, and the server was let back. `restore --whole` on it exited 0 and nothing opened. The status advised `readmit`, which every server refused. 0.4.0 does the same.

**Cause.** The restore kept the backup's removals, even that of its own server, and the other servers were empty.

**Fix.** The restoring server is let back. At first the command did that, for the address in its configuration, which [was not enough](whole-restore-without-configuration-never-opens.md).

**Test.** `BackupTest.aServerThatTheBackupListsAsRemovedCanRestoreIt`.
