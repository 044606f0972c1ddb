# `follow` keeps a password after a second forced reset

**Found by** a model that tested the cutover and the import against real servers.

**How it showed.** After a reset in the domain with "must change at next logon", the earlier password still signed in at Ratchet.

**Cause.** A change was seen only in `pwdLastSet`, which was 0 before and after.

**Fix.** While it is 0, `msDS-KeyVersionNumber` is copied too, and a new count removes the stored password. That costs one write for each such account at the first comparison. The hour in which a first sign-in stores nothing now counts from the followed write in that case.

**Test.** `MirroredSignInsTest.aSecondForcedResetRemovesTheStoredPassword` and `FirstSignInTest.nothingIsStoredJustAfterAForcedReset`.
