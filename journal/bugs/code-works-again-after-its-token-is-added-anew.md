# A code worked again after its token was added anew

- **Found by:** A model, testing real servers after reading the code.
- **How it showed:** A used code signed in after its token was deleted and added again.
- **Cause:** From format 5 a use was saved only in the token's entry.
- **Fix:** It is saved in the account too.
- **Test:** `StrongSignInTest.aCodeStaysSpentWhenItsTokenIsAddedAnew`.
