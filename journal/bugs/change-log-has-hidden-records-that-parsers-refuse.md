# The change log had hidden records that parsers refuse

**Found by.** A model, reading a connector.

**How it showed.** A hidden record had no `changeType` or `targetDN`. The draft requires both, and UnboundID's `ChangeLogEntry` throws without them.

**Cause.** The consumers in the tests passed over such records before they parsed them.

**Fix.** A hidden record is a modify of itself, which changes nothing. The tests parse every record.

**Test.** `ChangeLogRightsTest.aCopyIsExactOrIsToldToStartAgain`.
