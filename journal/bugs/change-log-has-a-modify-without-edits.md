# The change log had modifies without edits

**Found by.** A review of the records against a standard parser.

**How it showed.** UnboundID's `ChangeLogEntry` gave null for the edits of a new secret, and threw when asked for the LDIF.

**Cause.** LDIF has no modify without an edit. The consumer in the model passed over such records.

**Fix.** Such a record says `replace: modifyTimestamp`, with no value. The model parses every record.

**Test.** `ChangeLogValuesTest.aRecordWithNothingToShowIsStillLdif`.
