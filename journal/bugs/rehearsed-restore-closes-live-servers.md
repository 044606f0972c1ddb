# A rehearsed restore closed the live servers

**Found by.** A model, in testing the operator's tools on unchanged 0.4.0 servers.

**How it showed.** `restore --whole` was rehearsed on a spare clone. The live servers dialled its address, met a later epoch, and closed.

**Cause.** The command never checked that the cluster was stopped.

**Fix.** It dials the backup's servers and the configured peers on their peer ports, and refuses if one serves. It cannot see a
server that comes into reach later. `ratchet reopen` is the way back from that.

**Test.** `BackupTest.anOldDiskCannotUndoAWholeRestore`.
