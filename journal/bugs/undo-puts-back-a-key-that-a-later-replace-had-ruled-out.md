# An undo put back a key that a later replace had ruled out

**Found by** a model, in black-box testing of real servers.

**How it showed.** A job replaced an `sshPublicKey`, and an administrator replaced the keys again. The undo of the job put the oldest key back beside the new one.

**Cause.** A replace of keys is stored as edits of single values, and the history showed only those.

**Fix.** Under format 5 a change names the sets that it replaced, so the history marks a replace of keys. No key that the author had removed comes back past one. Classes, definitions and indexes still go value by value.

**Test.** `OthersChangesUndoTest.noKeyComesBackPastALaterReplace`.
