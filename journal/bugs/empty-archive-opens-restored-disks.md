# An archive with an empty or old folder opens restored disks

**Found by** a model that read the limits.

After a restore of every disk, an archive on a rebuilt machine told the servers that nothing was missing.

**Cause.** Its word did not say how far its folder reached. Of two archives, the last to speak counted.

**Fix.** The word has the folder's time. The gate ignores it if the folder is empty, or ends before the disk's own mark of the archive. Of two words it keeps the later folder's.

**Test.** `ArchiveHistoriesTest.anEmptyOrOlderFolderOpensNoDisk`.
