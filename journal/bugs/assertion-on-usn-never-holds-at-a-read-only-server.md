# An assertion on uSNChanged never held at a read-only server

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A lone client read `uSNChanged`, or a group's `modifyTimestamp`, and each write under that assertion got assertionFailed (122).

**Cause.** The source judged the term by its own values.

**Fix.** The read-only server judges those terms, and sends its verdict with a point in the source's journal that it shows. The write is made only if the entry has not changed since that point, at the source and then at the owner. Otherwise the terms are judged again.

**Test.** `RelayedWritesTest.anAssertionOnThisServersValueHoldsUntilTheEntryChanges`.
