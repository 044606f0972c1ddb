# Kerberos and wifi keys outlived their password

**Found by** a model, testing real servers after reading the code.

**How it showed.** In three ways. The end of a rotation beat a reset on another site, and wifi took the password that had lost. A reset while the principal was away left the old Kerberos keys. So did any reset without the realm's master key.

**Cause.** Those writes of passwords did not write the keys.

**Fix.** Every write of passwords writes every key: see [keys and codes](../keys-and-codes-follow-their-source.md). So does `follow` when it voids a password.

**Test.** `ServiceKeysTest.soDoesTheEndOfARotation` and `aResetRemovesKerberosKeysThatItCannotMake`.
