# An undo took the successor of a renamed account for the author

**Found by.** A tester, trying to break the fix.

**How it showed.** A bad job's account was renamed, and a new one got its DN. `undo --by` took back the new one's changes.

**Cause.** Earlier holders of the DN were sought only in the recycle bin.

**Fix.** Former names count too. The first fix took only those of live entries, and a tester showed the bug again with an account that was renamed and then deleted.

**Test.** `AuthorUndoTest.aNameThatTwoAccountsHaveHadIsRefused` and `soIsOneThatADeletedAccountHadBeforeARename`.
