# Recover left a renumbered entry deleted

**Found by** a model, trying to break the fix for swapped numbers with random histories.

**How it showed.** An account was given another's `uidNumber` and then deleted. Once the other had its number back, `recover` refused the account on every run, though its number in the backup was free.

**Cause.** An undelete always asked for the tombstone's number.

**Fix.** Where that is taken, the undelete writes the backup's number, or none if the backup's entry needs none. The [options](../undo.md#swapped-numbers) are in the journal. A number that is part of the entry's name is not replaced. No format changes.

**Test.** `RecoverValuesTest.anEntryLeavesTheBinThoughItsLastNumberIsTaken`.
