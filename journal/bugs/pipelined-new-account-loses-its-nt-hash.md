# A pipelined new account lost its NT hash

**Found by** a model, in black-box testing of real servers.

**How it showed.** A job sent an add, an NT hash and a hashed password without waiting. All got success, and the NT hash was gone.

**Cause.** A write that has waited gets the version of its arrival, so the NT hash did not seem newer than the add's password.

**Fix.** One server's changes are ordered by their USNs, and the key's age is taken from its stamp's time.

**Test.** `ServiceKeysTest.soDoesOneThatHasWaitedInAPipeline`.
