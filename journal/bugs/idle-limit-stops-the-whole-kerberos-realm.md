# An idle limit stopped the whole Kerberos realm

**Found by.** A model, testing real servers after reading the code.

**How it showed.** Once `ratchetMaxIdle` had passed, nobody got a ticket: the KDC no longer got the key of `krbtgt`.

**Cause.** Every entry counted as an account that could be dormant, also one that never binds.

**Fix.** `Dormancy` spares service principals. The secrets of an entry that is no account, such as a token, no longer depend on idle time.

**Test.** `StrongSignInTest.neitherAServicePrincipalNorATokenIsEverDormant`.
