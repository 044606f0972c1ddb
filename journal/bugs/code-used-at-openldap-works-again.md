# A code that was used at OpenLDAP worked again

**Found by.** A model, testing real servers after reading the code.

**How it showed.** During a cutover, Ratchet took a code that OpenLDAP had taken.

**Cause.** `oathTOTPLastTimeStep` was read from the account, and OpenLDAP keeps it in the token's entry.

**Fix.** It is read from the token.

**Test.** `StrongSignInTest.aTokenKeepsTheDriftAndTheLastUseThatOpenLdapHasNoted`.
