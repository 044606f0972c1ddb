# One failed sign-in stops jq at its audit line

**Found by** a model that read the manual and the code, and showed it on real servers.

A long bind name was cut inside a surrogate pair, and jq read nothing after that line.

**Cause.** Seven places cut text by `substring`, and `LineFormat` escaped the lone half by hand. A client can also send such a half as JSON.

**Fix.** All cut by `Wording.cut`. The line is written by Jackson's generator again, which [once took 3% of a server's time](../audited-reads.md) when every lookup was audited. That was not measured again.
The generator passes a lone half on too, so each field that a client supplies is first made valid. Times now always have three digits of fraction.

**Test.** `AuditLogTest.noLineHasHalfOfACharacter`.
