# A whole restore had more than its backup showed

**Found by** a model, testing the operator's tools on real servers.

**How it showed.** After a backup under load, `export --backup` listed fewer entries than `restore --whole` gave.

**Cause.** A backup's journal reaches further than its store. The restore applied it, and `export` and `recover` did not.

**Fix.** They now read a backup through `StoredEntries`, as in [the export of a crashed server](export-of-crashed-server-lacks-saved-writes.md).

**Test.** `RescueTest.anExportOfFilesHasWhatOnlyTheirJournalHolds` forces a store that is behind its journal.
