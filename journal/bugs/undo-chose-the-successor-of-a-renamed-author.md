# An undo took the successor of a renamed account for the author

**Found by.** A tester, trying to break the fix.

**How it showed.** A bad job's account was renamed, and a new one got its DN. `undo --by` took back the new one's changes.

**Cause.** Earlier holders of the DN were sought only in the recycle bin.

**Fix.** Former names count too.

**Test.** `AuthorUndoTest.aNameThatTwoAccountsHaveHadIsRefused`.
