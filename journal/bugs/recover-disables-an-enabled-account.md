# `recover` disables an enabled account

**Found** by a model, testing real servers after reading the code. An account was disabled by `userAccountControl` at the backup, and enabled since. Recovering its entry disabled it again.

**Cause.** The backup's `userAccountControl` was written back with its flag for a disable.

**Fix.** `BarAttributes.changes` counts that flag as a bar, which `recover` leaves alone: see [one definition](../one-definition-of-barred.md).

**Test.** The steps were run again on real servers. `BarTableTest.neitherUndoNorRecoverLiftsItUnasked` covers only the other direction.
