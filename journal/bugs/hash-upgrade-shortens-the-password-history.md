# A hash upgrade shortened the password history

**Found by** a model, in black-box testing of real servers.

**How it showed.** With a history of two, a password could be chosen again one change too early.

**Cause.** The history kept the old hash, and the next change recorded the new one as another password.

**Fix.** The upgrade replaces the history's item in the same write. That also takes the fast hash out of the entry.

**Test.** `HashUpgradeTest.thePasswordKeepsItsOnePlaceInTheHistory`.
