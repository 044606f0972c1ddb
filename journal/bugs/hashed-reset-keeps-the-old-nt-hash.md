# A hashed reset kept the old NT hash

- **Found by:** A model, testing real servers after reading the code.
- **How it showed:** A tool sent a hashed password and then its NT hash. After a hashed reset five seconds later, the old password still worked on wifi.
- **Cause:** Any key that was newer than the password and under a minute old was taken for the next password's.
- **Fix:** A key is paired with a password of its own connection. [What remains](../keys-and-codes-follow-their-source.md).
- **Test:** `ServiceKeysTest.aHashStaysOnlyWithThePasswordThatItsConnectionSendsNext`.
