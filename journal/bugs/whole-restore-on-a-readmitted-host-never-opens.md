# A whole restore never opened on a server that the backup listed as removed

**Found by** a model, testing the operator's tools on real servers.

**How it showed.** A server was removed, a backup was taken, and the server was let back. `restore --whole` on it exited 0 and nothing opened. The status advised `readmit`, which every server refused. 0.4.0 does the same.

**Cause.** The restore kept the backup's removals, even that of its own server, and the other servers were empty.

**Fix.** It lets back the address in the configuration that it is given. A restore with `--data` and no configuration cannot know that address, and stays a known issue: `whole-restore-without-configuration-never-opens`.

**Test.** `BackupTest.aServerThatTheBackupListsAsRemovedCanRestoreIt`.
