# An undo lifted a second factor that the job had not set

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A job replaced one account's `ds-auth-totp-shared-secret`, and added a value to another's. After `undo --lift-bars`, both signed in by password alone.

**Cause.** The undo emptied the attribute whenever the job had written it last. The history did not say whether a secret had been there before.

**Fix.** A change to a secret now records whether it found none and whether it left none. The undo removes a factor only if both show that the account had none. Otherwise it leaves the value, and exits 1.

**Test.** `FactorUndoTest`.
