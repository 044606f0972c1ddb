# A damaged server repaired itself from before a whole restore

**Found by.** A model, in testing damaged disks on unchanged 0.4.0 servers.

**How it showed.** A restored server with a damaged manifest reached only old disks. It copied one, and signed in a user whom it had deleted.

**Cause.** `Graft` left out the journal of another epoch, but still took the copy. A store that does not open counts as having shown nothing.

**Fix.** A copy of an earlier epoch than the disk names is refused. So is one of a later epoch, unless the damage may hide the record that began it.

**Test.** `RestoreHistoriesTest.aRestoredDiskThatIsDamagedTakesNoCopyOfTheOldEpoch`.
