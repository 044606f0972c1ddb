# An administrator's own new password went to another account

**Found by** a model, reading the code. The test then showed it.

**How it showed.** His account was renamed, and another took its name, while his new password was being hashed. The other account got that password.

**Cause.** The request was turned into a write to his DN, and he may write any entry.

**Fix.** A write that was prepared as the owner's own gets busy (51) if it finds another entry.

**Test.** `RenamedAccountTest.aChangeOfOnesOwnPasswordSetsNobodyElses`
