# An undo lost a renamed `uniqueMember` with a UID

**Found by** a model, in black-box testing of real servers.

**How it showed.** The undo exited 0, and the value was not back.

**Cause.** Such a value is stored under the RDN that its entry had. An add did not look for removals under former RDNs, so the undo's backdated add got a version below the removal's.

**Fix.** An add's version passes the removals under all of the entry's names. The undo asks whether the group shows the value.

**Test.** `MemberUndoTest.aRenamedUniqueMemberReturnsWithItsUid`
