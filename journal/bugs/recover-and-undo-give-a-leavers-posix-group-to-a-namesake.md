# Recover and undo gave a leaver's POSIX group to a namesake

**Found by** a model, in black-box testing of real servers.

**How it showed.** A job emptied two groups, and a new person got a former member's uid. Both commands put that person in.

**Cause.** A `memberUid` went back as plain text.

**Fix.** `recover` sends who had each uid in the backup, and `undo` reads in the holder's history when it got the uid. Both leave out a value that has passed on, and say so.

**Test.** `aLeaversPosixGroupDoesNotGoToANamesake` in `MemberUndoTest` and `PassedOnValuesTest`
