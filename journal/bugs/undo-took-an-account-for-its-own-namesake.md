# An undo took an account for its own namesake

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A job renamed an account and changed its `memberUid` to match. An administrator renamed it back. The undo left the old `memberUid` out, as that of a newer account.

**Cause.** It read the account's events only from the removal of the `memberUid` on, and so took the second rename for a newcomer's.

**Fix.** It follows the uid through all events, as it would be without the void ones.

**Test.** `MemberUndoTest.anAccountThatSomeoneHasRenamedBackGetsItsPosixGroup`.
