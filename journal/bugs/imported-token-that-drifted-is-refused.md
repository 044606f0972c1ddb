# An imported token that had drifted was refused

**Found by.** A model, testing real servers after reading the code.

**How it showed.** Three tokens that OpenLDAP took got 49: one ran 90 s fast, and two used SHA-224 and SHA-384.

**Cause.** `Token` read no `oathTOTPTimeStepDrift`, and knew three of the five hashes.

**Fix.** It adds the drift, and knows all five.

**Test.** `StrongSignInTest.aTokenKeepsTheDriftAndTheLastUseThatOpenLdapHasNoted`.
