# The first write at a read-only server signed in again

**Found by** a model, in black-box testing of real servers.

**How it showed.** Ann signed in just before her password expired, and could not change it on that connection: each write got 50.

**Cause.** A connection got its ticket at its first write, by a new sign-in at the source. That is refused for more reasons than end an open connection.

**Fix.** The source hears of each sign-in anyway, and the connection now keeps the ticket from that answer. Reports used to be merged for each account, and now are for each client and password, so an account that signs in from many addresses causes more of them, still one at a time.

A connection that signed in during a cut has no ticket, and still signs in at its first write. A ticket for an expired password would let a stolen server use hashes that it has cracked. The script `connection-from-a-cut-cannot-change-an-expired-password` shows what is left.

**Test.** `ClientsTest.aConnectionChangesAPasswordThatHasExpiredSinceItsSignIn`.
