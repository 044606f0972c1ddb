# Servers that were reverted to just after a restore signed in deleted users

**Found by** a model, testing reverts on real servers.

**How it showed.** Three machines were snapshotted between a `restore` and their start, and later reverted together. They opened with no operator.

**Cause.** The note that marks a restored backup names an inode and a ctime, which a snapshot keeps.

**Fix.** A plain restore now leaves [a ticket](../founding-ticket.md) too, which the first start spends. Without a valid one the disk counts as reverted. That costs a `reopen` if no server has kept its disk, and the restore ran on another machine or before a boot that no token vouches for.

**Test.** `RestoredStartTest.aSnapshotFromBetweenARestoreAndTheStartCountsAsReverted`
