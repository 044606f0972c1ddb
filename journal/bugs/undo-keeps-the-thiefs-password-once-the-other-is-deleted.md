# An undo kept a thief's password once the other was deleted

**Found by:** a model, testing real servers after reading the code.

**How it showed:** a thief added a password, and someone deleted the owner's in the same second. The thief's outlived the undo.

**Cause:** on a tie of dates the last value counted as the other writer's, who had set none.

**Fix:** if passwords were added beside others, a sole one with the tied date is voided. That also voids a reset in the very second of the add, and lists the account.

**Test:** `PasswordUndoTest.theJobsPasswordGoesThoughTheOtherWasDeletedInItsSecond`.
