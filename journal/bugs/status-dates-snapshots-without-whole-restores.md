# The status's date for old snapshots ignored whole restores

**Found by** a model, reading the code.

**How it showed.** After a whole restore, the status named no date, or that of an earlier rotation. Every snapshot from before the restore stays closed.

**Cause.** Nothing recorded when an epoch began.

**Fix.** A restore or fork leaves a mark with its time, and the status gives it. A restore by an earlier release has left none.

**Test.** `BackupTest.anOldDiskCannotUndoAWholeRestore`.
