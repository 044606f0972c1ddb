# PBKDF2 refused a password that was not UTF-8

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** A right password in Latin-1 got 49 against a PBKDF2 hash, and signed in against `{SSHA}`.

**Cause.** The password was decoded as UTF-8 for Java's key factory, which replaced the other bytes.

**Fix.** The hash takes the bytes as they came.

**Test.** `PasswordStateTest.pbkdf2TakesThePasswordsBytesAsTheyCame`
