# A new secret inherited the old token's drift

- **Found by:** A model, testing real servers after reading the code.
- **How it showed:** After an imported token got a new secret, every right code was refused.
- **Cause:** OpenLDAP's drift was applied for good.
- **Fix:** A drift that is older than the secret is ignored.
- **Test:** `StrongSignInTest.aNewSecretHasNoDrift`.
