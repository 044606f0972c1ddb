# A reset that lifted a lockout was two changes

**Found by** a model, reading the code. It was then shown in a test on a real store.

**How it showed.** The password and the lift were saved one after the other, so a failure between them left the new password on a locked account.

**Cause.** A change has one version, and [a lift must keep a low one](../lock-versions.md).

**Fix.** The lift is an edit with its own version, in the same change. Format 2 has had such an edit all along, so 0.4.0 applies it. Format 1 still takes two changes.

**Test.** `LockoutTest.aResetLiftsALockoutInTheSameChange`. `suchALiftLosesToAnEarlierPermanentLockThatItHadNotSeen` keeps the old result.
