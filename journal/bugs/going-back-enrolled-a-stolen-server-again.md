# Going back enrolled a stolen read-only server again

**Found by.** A tester, in one run on real servers of 0.8.0.

**How it showed.** A read-only server was removed, and then an earlier backup was restored. It followed again with its old credential.

**Cause.** The removal is a write, and was given up with all others. Unlike that of a full server, it replaces no secret, so nothing outside the data remembered it.

**Fix.** Each host notes the certificates of removed enrolments among its credentials, with the history in which they went. In another history it turns such a server away, and deletes the enrolment again. An undelete ends the note.

**Test.** `SitesTest.aRestoreDoesNotTakeBackTheRemovalOfAStolenServer`.
