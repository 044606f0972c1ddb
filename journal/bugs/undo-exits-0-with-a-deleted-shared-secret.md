# An undo exited 0 with a second factor gone

**Found by:** a model, testing real servers after reading the code.

**How it showed:** a thief deleted `ds-auth-totp-shared-secret`. The undo said "stays voided", and the password alone signed in.

**Cause:** a missing secret was taken for a safe one, but this one's presence is the bar.

**Fix:** the undo reports it as a problem, and points to `recover`. The history holds no secret to put back.

**Test:** `PasswordUndoTest.aDeletedSecretThatWasTheSecondFactorIsAProblem`.
