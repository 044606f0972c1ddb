# A whole restore without a configuration never opened on a removed server

**Found by** a model, as a case that [an earlier fix](whole-restore-on-a-readmitted-host-never-opens.md) left open.

**How it showed.** `restore --whole --data DIR` exited 0 on a server that the backup listed as removed. No server opened.

**Cause.** The command let its own server back in, and learned that address only from a configuration.

**Fix.** The server lets itself back as it first starts on the restored disk, when its address is known. That disk has no address yet, so no later start does so. The command no longer does it.

Two other ways were not built. Letting every removed server back would undo an operator's order. Refusing `--whole` without a configuration would stop restores that work.

**Cost.** The first start after `init` or a whole restore reads the journal's tail once more.

**Test.** `BackupTest.aServerThatTheBackupListsAsRemovedCanRestoreIt`, with `--data`.
