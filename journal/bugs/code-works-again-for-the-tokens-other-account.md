# A code worked again for the token's other account

**Found by.** A model, testing real servers after reading the code.

**How it showed.** One code signed in a person's ordinary account, and then her administrator's account.

**Cause.** Uses were saved in the account.

**Fix.** From format 5 on they are saved in the token's entry.

**Test.** `StrongSignInTest.aCodeWorksForOnlyOneOfATokensAccounts`.
