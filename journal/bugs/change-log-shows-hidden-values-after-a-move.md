# The change log showed hidden values after a move

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A rule hid `carLicense` in one unit. Once an entry had left it, a reader got the values that it had there, even deleted ones.

**Cause.** Attributes were judged only by where the entry is now.

**Fix.** The name of the record's time must show the attribute too.

**Test.** `ChangeLogSearchTest.aValueThatWasHiddenStaysSoWhenItsEntryMovesOn`.
