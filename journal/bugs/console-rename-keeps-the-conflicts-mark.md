# A rename in the console kept the conflict's mark

**Found by** a model, using the console of real servers in a browser.

**How it showed.** Changing only the uid in the prefilled name made the `CNF:` mark a part of the real uid, and the conflict left the list.

**Cause.** Only the unchanged name was refused.

**Fix.** Any new name that holds the entry's mark is refused.

**Test.** `ConsoleTest.anUnchangedRenameLeavesTheConflictListed`
