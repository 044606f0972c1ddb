# An idle connection outlasted a disable in another site

**Found by** a model that tested [an earlier fix](connection-outlasts-a-bar.md) on real servers. 0.4.0 has it for every idle connection.

**How it showed.** During a cut, one site disabled an account. The other locked it out a second later, and a client signed in there once that was over. After the heal and an enable, the connection still worked.

**Cause.** All bars shared one mark. The disable's lost the merge to the lockout's, which the sign-in had seen, though the disable itself stood.

**Fix.** Each kind of bar has its own mark, as an option of `ratchetBarMark`. So a mark loses only to a later bar of its own kind.
Marking each enable instead was not built: it misses a bar that ends without a write, such as `pwdStartTime`.

**Test.** `WithdrawnAccessTest.soDoesABarElsewhereThatIsOlderThanALockoutHere`

**Cost.** Up to five stamps in an account instead of one, and five look-ups in the entry for each sign-in. Not timed.
