# An undo voided passwords that others had set

**Found by:** a model, testing real servers after reading the code.

**How it showed:** an administrator deleted a job's password from one account, and gave another two new ones. The undo voided the owner's own, and the first of the two.

**Cause:** only dates after the author's write were spared, and only the last value in its very second.

**Fix:** older passwords stay too. A password is dated before it is hashed, so one from the minute before the author's first write still counts as the author's. After two replaces in one second all values stay, and the undo exits 1 if there are several. An exact rule needs each write to record which values it kept, which is a change of format. Short hashes in the history were rejected, since they could be cracked.

**Test:** `PasswordUndoTest.anOlderPasswordStaysOnceSomeoneHasDeletedTheJobs`.
