# A hashed password erased the NT hash sent just before

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A tool sent the new NT hash, and then the hashed password. Wifi stopped.

**Cause.** A password that came as a hash removed every key.

**Fix.** A key that the same connection wrote just before stays: see [keys and codes](../keys-and-codes-follow-their-source.md).

**Test.** `ServiceKeysTest.aHashStaysOnlyWithThePasswordThatItsConnectionSendsNext`.
