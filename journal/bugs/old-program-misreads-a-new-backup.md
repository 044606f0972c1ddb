# 0.4.0 misread a backup of format 3

**Found by** a model, testing the upgrade with both versions' programs.

**How it showed.** 0.4.0's `export --backup` printed `manager: ratchet-entry=32774`, and its `recover` wrote a wrong manager into the cluster.

**Cause.** Only the journal said format 3, and those commands do not read it.

**Fix.** The backup's manifest says 3 once the cluster does, which 0.4.0 refuses. Its `export --data` reads no manifest, and still misreads a newer data directory.

**Test.** `BackupFileTest.itsFormatIsOneThatProgramsWithoutBoundNamesRefuse`
