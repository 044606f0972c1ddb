# A pipelined new account lost its NT hash

**Found by** a model, in black-box testing of real servers.

**How it showed.** A job sent an add, an NT hash and a hashed password without waiting. All got success, and the NT hash was gone.

**Cause.** A write that has waited gets the version of its arrival, so the NT hash did not seem newer than the add's password.

**Fix.** One server's changes are ordered by their USNs, and the key's age runs from its stamp's time to the password's arrival. While it ran to the password's turn, a busy server still lost 1 of 300.

**Test.** `ServiceKeysTest.soDoesOneThatHasWaitedInAPipeline`.
