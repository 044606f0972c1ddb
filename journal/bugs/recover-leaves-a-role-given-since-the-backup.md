# A recovery brought back a role from after the backup

**Found by** a model, trying to break an earlier fix on real servers.

**How it showed.** A person became an administrator after the backup, and was deleted. One command recovered her and the group, and she was an administrator again.

**Cause.** The group was compared while her value was hidden, and her undelete then showed it. Only entries with a problem were compared twice.

**Fix.** All entries are compared once more at the end. A dry run cannot see the hidden value, so it does not list that edit.

**Test.** `UndoTest.aRecoveredEntryDoesNotBringBackAMembershipFromAfterTheBackup`
