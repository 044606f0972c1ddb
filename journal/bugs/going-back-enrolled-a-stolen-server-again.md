# Going back enrolled a stolen read-only server again

**Found by.** A tester, in one run on real servers of 0.8.0.

**How it showed.** A read-only server was removed, and then an earlier backup was restored. It followed again with its old credential.

**Cause.** The removal is a write, and was given up with all others. Unlike that of a full server, it replaces no secret, so nothing outside the data remembered it.

**Fix.** Each host notes the certificates of removed enrolments among its credentials, with the history in which they went. In another history it turns such a server away, and deletes the enrolment again. The note ends if the entry is live in that same history, or has had that delete.

The first fix took any enrolment that appeared between two looks for an undelete. A tester showed both ways in which that is wrong: a returning server's enrolment ended the note, and a host that had missed an undelete removed the server at the next `reopen`.
A `reopen` without the archive's word began no history either, so it now leaves a mark that only this note and read-only servers go by.

**Test.** `SitesTest.aRestoreDoesNotTakeBackTheRemovalOfAStolenServer` and `aHostThatMissedAnUndeleteForgetsTheRemoval`.
