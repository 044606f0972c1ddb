# One account filled the console's sessions

**Found by** a tester, on real servers.

**How it showed.** A group's owner signed in 10,000 times. Nobody else could sign in on that server for eight hours, even after she was disabled.

**Cause.** The table had one limit for everyone, and refused when it was full.

**Fix.** It never refuses. When it is full, the account with most sessions loses its oldest, so a flood displaces only itself.

**Test.** `SessionTableTest.oneAccountsFloodDisplacesOnlyItsOwnOldest`
