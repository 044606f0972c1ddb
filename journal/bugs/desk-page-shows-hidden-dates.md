# The help desk's page showed hidden dates

**Found by.** A model, testing real servers after reading the code.

**How it showed.** It gave an account's start and end, which a read rule hid from the help desk.

**Cause.** The sentences were made without the reader's rights.

**Fix.** A sentence has a time only if the reader may see its attribute.

**Test.** `BarTableTest.theHelpDeskGetsNoTimeThatIsHiddenFromIt`.
