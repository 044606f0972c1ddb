# The change log's stand-in deletes told too much, and too little

**Found by.** A model, reading the code.

**How it showed.** Each rename of a hidden entry was reported as a delete, with its `entryUUID`. And an entry that moved out of sight was deleted under a name that it never had, so a connector that goes by DN kept it.

**Cause.** The log could not tell whether the caller had seen the entry, so it sent a delete in any case, without the name.

**Fix.** There are no stand-ins. A move out of sight stops the reader, and a rename that is hidden at both ends has only its number.

**Test.** `ChangeLogSearchTest.aMoveOutOfSightStopsAReaderAndNamesNoStandIn` and `readRulesHoldAndHiddenChangesKeepTheirNumbers`.
