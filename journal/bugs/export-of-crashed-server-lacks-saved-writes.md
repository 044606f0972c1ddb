# An export of a crashed server lacked its last writes

**Found by** a model, testing the operator's tools on real servers.

**How it showed.** `export --data` after a kill lacked up to 10 s of saved writes, had a deleted user, and exited 0.

**Cause.** Only the store was opened. It has no log of its own, so its last seconds are in the journal alone.

**Fix.** `StoredEntries` applies the journal's sound tail to a copy of the store. Applying it in place would have let the server show unconfirmed changes at its next start. If damage may hide a part, the export is written and the command exits 1.

**Test.** `RescueTest.anExportOfFilesHasWhatOnlyTheirJournalHolds`
