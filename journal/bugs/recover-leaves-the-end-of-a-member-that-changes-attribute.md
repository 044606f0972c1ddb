# `recover` left the end of a member that changed its attribute

**Found by** the directory's model.

**How it showed.** A backup has Bob in `uniqueMember`, for good. He is now in `member`, with an end. `recover` moved him back, exited 0 and left the end, so his membership still expired.

**Cause.** `EndChanges` judged each edit by itself, and took the removal from `member` to clear his ends. But the same write adds him to `uniqueMember`, so the membership goes on. The fix of [an earlier bug](recover-leaves-an-end-that-was-added-since-the-backup.md) knew only of a member that is in both.

**Fix.** If any edit of a member finds him in the other attribute, the end is removed by itself.

**Test.** `RecoveryTest.aMemberThatMovesBackToItsAttributeLosesAnEndThatTheBackupLacks`, and the model's history of this name.
