# The change log said that a disabled account was enabled

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A write of 514 to `userAccountControl` gave a record with 512. `ratchet user disable` left 512 in a copy for good. `accountExpires`, `pwdLastSet` and `distinguishedName` went stale in the same way.

**Cause.** Records had the stored edits, and a view is worked out from other attributes. The model of the directory never writes such a view.

**Fix.** A record has the views that its event touches, as [the code for searches works them out](../views-in-the-change-log.md).

**Test.** `ChangeLogValuesTest.eachRecordHasTheFlagsOfItsTime` and `viewsFollowWhatTheyRestOn`.
