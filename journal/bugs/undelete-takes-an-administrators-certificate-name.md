# An undelete took an administrator's certificate name

- **Found by:** A model, testing real servers after reading the code.
- **How it showed:** A help desk undeleted an account with an administrator's mail, and his card then signed in nobody.
- **Cause:** Only a write's edits were searched for names, and an undelete has none.
- **Fix:** All names of an undeleted entry count as newly given.
- **Test:** `SignInWritesTest.anUndeleteTakesNoGuardedAccountsName`.
