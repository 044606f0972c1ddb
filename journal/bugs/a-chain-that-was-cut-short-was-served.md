# A renewal whose chain was cut short locked every TLS client out

**Found by** a model, trying public reports about other directories on a lab.

**Cause.** The JDK's reader stops without an error at a broken block after a good one. The server showed its certificate without the issuer, and passed `/ready`.

**Fix.** The file must be whole, by the reader that certificate rules use. `ChainFlaws` also finds what else every client refuses: a missing or ended issuer, a certificate out of date, and one that is not for servers.
A flawed chain never replaces a sound one. A server that has only a flawed one shows it, fails `/ready` and raises an alarm.

A file that is cut exactly between two blocks is whole, and a certificate may rightly come alone. So that counts as a flaw only if the last good chain shows that its issuer is no root.

The first version checked signatures. It would have called a chain flawed for a curve that the JDK lacks, so it compares names and key identifiers instead.

**Test.** `ChainTest`.
