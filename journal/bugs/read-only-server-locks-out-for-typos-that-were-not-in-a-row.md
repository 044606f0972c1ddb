# A read-only server locked out for typos that were not in a row

**Found by** a model, in black-box testing of real servers.

**How it showed.** Ann mistyped three times at a read-only server, with a sign-in at a full server after each. Her open connection there got 50, and a proxy 123, though her entry had no lock.

**Cause.** The read-only server counts wrong passwords too, and hears of no sign-in elsewhere.

**Fix.** A lockout that it makes while it has a source stops only its own checks of passwords, so the source decides each sign-in. Connections, proxies and certificates go by the entry, which shows the source's lockout a moment later.

Dropping the local count was weighed and refused: a guesser who outruns the source, or a copy that lags, would get any number of tries. A cut that followed still found that lockout, until [polls brought the sign-ins](../guesses-at-read-only-servers.md).

**Test.** `ClientsTest.wrongPasswordsThatWereNotInARowEndNoConnection`.
