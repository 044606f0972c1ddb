# An undo left the author's password working

**Found by:** a model, testing real servers after reading the code.

**How it showed:** a job added a second password to an account. Its owner then changed her own by a delete and an add. `undo` said that it kept her change, and the job's password still signed in.

**Cause:** any later change of a secret was taken for a replace.

**Fix:** after someone else's change, the undo keeps only the passwords whose dates lie outside the author's changes. The first try was to mark single-value edits in the history. That failed, because a server writes secrets whole whatever the client sent.

**Test:** `PasswordUndoTest.aPasswordThatTheJobAddedGoesThoughItsOwnerHasChangedHers`.
