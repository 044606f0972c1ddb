# `recover` leaves an account deleted for a value that the backup lacks

**Found by** a model, trying to break other fixes on real servers.

**How it shows.** Ann got a unique address after the backup, and was deleted. Bob has it now. `recover` exits 1 with "is taken", though the backup's address is free.

**Cause.** An undelete brings the tombstone's values, apart from its numbers. The backup's come only in the next write.

**Fix.** The entry gets the backup's unique values in the change that undeletes it. See [the rule of an undo](../undo-by-one-rule.md).

**Test.** `PassedOnValuesTest.soDoesOneThatWasDeletedWithAValueWhichTheBackupLacks`.
