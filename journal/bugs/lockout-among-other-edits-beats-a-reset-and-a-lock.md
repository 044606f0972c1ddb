# A lockout among other edits beat a later reset, and a permanent lock

**Found by** a model, following up [an earlier fix](lockout-still-outlasts-a-later-reset.md) on real servers.

**How it showed.** During a cut, one site set a timed `pwdAccountLockedTime` and a `title` in one modify. The other site then reset the password. After the heal the new password was refused everywhere. Such a modify also replaced a permanent lock that the other site had saved.

**Cause.** The lockout took the modify's version, which is the clock's, and not [a lockout's low one](../lock-versions.md).

**Fix.** The modify is checked as a whole. The lockout and its end then go into the change as edits with versions of their own. This replaces the special case for a lockout that came with its end alone.

**Test.** `LockoutTest.ofAResetAndALockoutAmongOtherEditsTheLaterWins` and `suchALockoutLosesToAnEarlierPermanentLockThatItHadNotSeen`.

**Cost.** None. Format 2 has such edits, so 0.4.0 applies them. Format 1 does not, and keeps the fault.
