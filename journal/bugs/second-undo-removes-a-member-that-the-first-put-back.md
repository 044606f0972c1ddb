# A second undo removed a member that the first had put back

**Found by:** a model, testing real servers after reading the code.

**How it showed:** the first run put back a `uniqueMember` with a UID, and the second removed it.

**Cause:** the first run stored the value in another form, and the second compared stored bytes.

**Fix:** a value that an earlier run wrote takes the place of the missing ones that mean the same.

**Test:** `MemberUndoTest.aSecondRunKnowsAValueThatTheFirstStoredInAnotherForm`.
