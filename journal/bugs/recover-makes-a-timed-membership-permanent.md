# A recover made a timed membership permanent

**Found by:** a model, testing real servers after reading the code.

**How it showed:** an account with a timed membership was deleted, and the group was recovered from an older backup. After an undelete it was a member for good.

**Cause:** the ends were replaced whole, while a deleted member cannot be removed.

**Fix:** ends are changed value by value. That of a deleted member stays, and so does the class by which ends are found.

**Test:** `RecoveryTest.aDeletedMemberKeepsItsEnd`.
