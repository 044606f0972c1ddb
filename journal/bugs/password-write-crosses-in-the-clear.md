# A password was written over a connection in the clear

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A client signed in by GSSAPI with signing only, and replaced its `userPassword`. The write succeeded.

**Cause.** Only binds and Password Modify asked for encryption, since before GSSAPI nobody could sign in without it.

**Fix.** An add, modify, rename or compare that carries any secret gets 13 on such a connection, also at a read-only server.

**Test.** `ProxyProtocolTest.noRequestMayCarryASecretWhereABindMayNot`.
