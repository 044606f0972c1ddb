# The change log was silent on a lifted read rule

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A rule that hid a unit was deleted. A reader went on from its number with success, and never got the unit's entries.

**Cause.** Changes of `cn=config` had no numbers.

**Fix.** A rule's change has a number, which only `cn=admin` reads past: see [the design](../stopping-a-reader.md).

**Test.** `ChangeLogSearchTest.aChangeOfWhatAReaderMaySeeStopsThatReaderAlone`.
