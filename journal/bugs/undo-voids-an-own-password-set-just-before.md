# An undo voided a password that was set just before the author's

**Found by** a model, in black-box testing of real servers.

**How it showed.** Ann got a new password, a job added a second three seconds later, and an administrator deleted that. The undo voided Ann's.

**Cause.** The undo told whose password it was by its date, with a margin of a minute for hashing.

**Fix.** A write of passwords records which earlier ones it kept, and the undo traces each to the write that set it: see [what a write kept](../what-a-write-kept.md).

**Test.** `PasswordUndoTest`
