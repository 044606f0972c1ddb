# An export and an import give a leaver's number to a new person

**Found by** a model that tested the cutover and the import against real servers.

**How it showed.** The first new account of a cluster that was made from an export got a deleted account's `uidNumber`.

**Cause.** The export had no trace of deleted entries.

**Fix.** It lists their numbers in comments, which other readers of LDIF pass over, and the import notes them as taken. That costs a line of about 40 bytes for each number, and both commands hold the list in memory.

**Test.** `ExportedStateTest.aDeletedEntrysNumbersStayTaken`.
