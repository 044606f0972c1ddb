# Commands refused a bare host name

**Found by** a model, following the manual on real servers.

**How it showed.** `ratchet remove ldap3` knew no such server, and `readmit ldap3` said to run it on another one.

**Cause.** A server with no `name` was called only by its address, port and all.

**Fix.** A word that is no server's name or address stands for the server on that host. If the host has several, the command lists them.

**Tests.** `MemberTest.aHostNameStandsForItsOnlyServerUnlessAnotherHasThatName`, `OperatorTest.deadServerIsRemoved`.
