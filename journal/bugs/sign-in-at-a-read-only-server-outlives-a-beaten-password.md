# A sign-in at a read-only server outlives a password that was beaten

**Found by** a model, reading the code of [the order of writes](../one-order-of-writes.md). It was shown in a test, and not on real servers.

**How it showed.** A conditional write sets a password during a cut. A plain write from beyond the cut, made a moment earlier, beats it at the heal. A connection to a read-only server that had signed in with the first stayed signed in.

**Cause.** A read-only server has no passwords, so it ended a sign-in when their version *rose*. It allowed any lower one, since its copy may be behind the full server that checked the password. But a conditional write keeps its author's version and is ordered by its place, so the winner's version can be lower.

**Fix.** Versions are no longer compared. A connection keeps those that it has proved or set, and the one that the copy showed as it signed in. Any other ends it.
Sending the place along would also have done, but changes the link's messages and the file of passwords. The price of the set is one needless sign-in, if a password is reset twice within the moment by which the copy trails that file.

**Test.** `PasswordFromAnotherSiteTest.aSignInAtAReadOnlyServerEndsWhenAnOlderPlainWriteBeatsItsConditionalPassword`.
