# A whole restore forgets that there is an archive

**Found by** a tester, on real servers.

The archive did not reach the restored servers, and no alert ever said that it was behind.

**Cause.** The archive's marks are named by the epoch, and a new epoch had none.

**Fix.** Until the archive reports, the alerts go by the earlier epochs' marks, and so does the advice to roll forward. A further mark has the cluster's ID, so that a fork expects no archive. The gate still goes by its own epoch, or restored servers would wait for an archive that knows nothing of them.

**Test.** `ArchiveCommandTest.anArchiveThatActsAsAPersonIsAWitnessAndIsMissedAfterARestore`, and `ArchiveHistoriesTest.aRevertOfAllJustAfterAWholeRestoreStillOffersTheArchive`.
