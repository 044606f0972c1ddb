# An undo broke off at a fax number or a photo

**Found by:** a model, testing real servers after reading the code.

**How it showed:** a job changed 5,000 entries, among them one fax number and one photo. Every `undo` ended with `Unexpected end of file from server`. The entries after the first 4,096 never went back, and no run listed the passwords that it had voided.

**Cause:** the undo wrote a delete and an add of single values, which LDAP refuses for an attribute without an equality rule. The refusal became an unchecked exception, which ended the run before it had reported the wave.

**Fix:** such an attribute is replaced whole. Any fault on one entry is now reported as that entry's problem, and the others go on. A later run lists the voided accounts again, in case the first one's report was lost.

**Test:** `AuthorUndoTest.valuesThatCannotBeComparedGoBack`, `aFaultOnOneEntryStopsNoOther` and `PasswordUndoTest.everyRunListsTheVoidedAccounts`.
