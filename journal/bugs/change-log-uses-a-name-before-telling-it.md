# The change log used a name before it told of it

**Found by.** A model, testing real servers after reading the code.

**How it showed.** After a unit's rename, an entry below it was modified or deleted under a DN that no record had given it.

**Cause.** The `modrdn` of each entry below came at the end of the cut, and not at all for one that was deleted by then.

**Fix.** It comes before the entry's next record.

**Test.** `ChangeLogSearchTest.anEntryBelowARenamedOneGetsItsNewNameBeforeItsNextChange`.
