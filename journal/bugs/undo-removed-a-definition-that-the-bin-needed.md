# An undo removed a definition that a deleted entry needed

**Found by.** A tester, trying to break the fix.

**How it showed.** After the undo and an undelete, the entry's value could not be found.

**Cause.** Only live entries were checked.

**Fix.** Those in the recycle bin count too, apart from those that the author added.

**Test.** `DefinitionUndoTest.oneStaysThatAnEntryInTheBinNeeds`.
