# A fork on a removed host never opened

**Found by.** A model, in testing the operator's tools on unchanged 0.4.0 servers.

**How it showed.** A removed server became the test machine. Its fork stayed at the gate, and no server could readmit it.

**Cause.** A fork begins an epoch as a whole restore does, and removals outlast an epoch.

**Fix.** `WholeRestore.fork` readmits every removed server in the batch that begins the epoch.

**Test.** `BackupTest.aForkOpensOnAHostThatTheOriginalHadRemoved`.
