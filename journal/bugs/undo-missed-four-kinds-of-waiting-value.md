# An undo missed four kinds of waiting value

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A job renamed an entry to a name that an older value waited for. The undo renamed it back and exited 0, and the entry was in a group that it had never been in. The value was a `memberURL`, had a UID, had been deleted and added again by the job, or was in a group in the recycle bin.

**Cause.** `TakenNames` looked only for bare DNs in live entries. It took every value that a void change had written for one that goes with the undo.

**Fix.** It reads the names in every kind of value, and the members of deleted groups. A value is the job's own only if the first void change to write it did not find it waiting. The undo lists the others, and exits 1.

**Still open.** The URLs are found by a search, so those of deleted groups are still missed. `KnownIssuesUndoTest` shows that.

**Test.** `TakenNameUndoTest.soIsAnyOtherKindOfWaitingValue`.
