# A key reader got an administrator's NT hash

**Found by.** A model, testing real servers after reading the code.

**How it showed.** The RADIUS server's account read it, found the password in seconds, and made itself an administrator.

**Cause.** The role made no exception for the holders of roles.

**Fix.** It gets their NT hashes only by a rule that has the account itself as a scope.

**Test.** `ServiceKeysTest.aKeyReaderSeesARoleHoldersNtHashOnlyByARuleThatNamesIt`.
