# Recovering a rule ended a scope that had been deleted during the backup

**Found by** a model, trying to break an earlier fix on real servers.

**How it showed.** A hidden unit was deleted, backed up and undeleted. `recover` of its read rule then exited 0, and every account could read the unit.

**Cause.** A rule shows a deleted scope as a mark below `cn=deleted`. The recovery copied that mark as text, and removed the live scope as a value added since.

**Fix.** The copy names such a scope by the `entryUUID` in the backup's recycle bin, like any other entry.

**Test.** `RescueTest.recoverKeepsAScopeThatWasDeletedWhenTheBackupWasTaken`.
