# An undo deleted accounts that others had listed

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A job added two accounts and put them in groups. An administrator replaced one group's `memberUid` by a list with the first, and gave the second's membership an expiry. The undo deleted both.

**Cause.** Three ways to name an entry were no use: a `memberUid` that a replace kept, an expiry, which has the entryUUID, and a replace of over 10,000 members, which does not list those it kept.

**Fix.** All three count. A kept `memberUid` is passed over only if it is that of an older account which the undo gives it back to.

**Test.** The `itStaysIf` tests of `AddedEntryUndoTest`.
