# The audit log was not synced

**Found by** a model, reading the manual (K48).

**How it showed.** The flight recorder saw no sync of the file, so a power cut could take all that the kernel had not yet written.

**Fix.** The log's thread syncs the file and its directory every second, before a rotation and at the end of a run.
No answer waits for it. A full disk still drops lines, which are counted, and a flood still rotates old ones away: the server must go on, and the log's size is bounded.

**Test.** `AuditLogTest.linesAreSyncedThoughNoEventFollows`.

**Cost.** Two syncs a second while there are events. Their effect on writes was not measured.
