# Servers restored from another server's image signed in deleted users

**Found by** a model, testing real servers after reading the code.

**How it showed.** The host put one template's data directory on all three servers, each with a new token. All opened at once on each other's word, and a deleted user and an old password signed in.

**Cause.** A disk from another address counted as *replaced*, and never as *reverted*. A gate waits for an operator only if some disk is reverted.

**Fix.** A changed token, a changed address and copied files all make a disk reverted. Two other ways to the same result are closed too:

- An empty or damaged disk that is filled from a reverted one is reverted itself. Otherwise such disks opened each other once their source was gone. The source says so in its `SeedReply`, on links of format 5.
- `ratchet restore` leaves a note that an operator chose the backup. A copy of the restored files carried that note along. It now holds the inode and ctime of a file beside it.

**Cost.** If every server gets a new address at once, they now wait for `ratchet reopen`. One server with a sound disk still opens any number of clones.

**Tests.** `CopyHistoriesTest.serversThatAllGetOneTemplateWaitForAnOperator` and `emptyDisksThatWereFilledFromACopyWaitForAnOperatorOnceItIsGone`, and `DataDirectoryTest.aCopyOfARestoredBackupIsNoRestore`.
