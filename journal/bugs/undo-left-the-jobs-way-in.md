# An undo left the job a way into the accounts that it had added

**Found by.** A tester, on real servers.

**How it showed.** An added account that the undo kept still had the job's `sshPublicKey`. One that it deleted had the job's password and key again after an undelete.

**Cause.** An added entry went back to all the values of its add, and a deleted one was not edited.

**Fix.** The keys of a void add never count. The undo voids an added entry's passwords and keys before it deletes it, which takes one more write for each.

**Test.** `AddedEntryUndoTest.theJobsPasswordAndKeyNeverWorkAgain`.
