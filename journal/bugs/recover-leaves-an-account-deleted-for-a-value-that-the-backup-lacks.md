# `recover` leaves an account deleted for a value that the backup lacks

**Found by** a model, trying to break other fixes on real servers.

**How it shows.** Ann got a unique address after the backup, and was deleted. Bob has it now. `recover` exits 1 with "is taken", though the backup's address is free.

**Cause.** An undelete brings the tombstone's values, apart from its numbers. The backup's come only in the next write.

**Open.** The undelete would have to carry the backup's unique values as it does numbers, and `UniquePlanner` and the dry run would have to plan by those. That was not built.

**Test.** The script `recover-leaves-an-account-deleted-for-a-value-that-the-backup-lacks`, which is expected to fail.
