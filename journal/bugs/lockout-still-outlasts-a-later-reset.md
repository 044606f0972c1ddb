# A lockout still outlasted a later reset, after `follow` had lifted an older one

**Found by** a model that tested [an earlier fix](lockout-outlasts-a-later-reset.md) on real servers. 0.4.0 has it for every account.

**How it showed.** `follow` removed an imported lockout. Later, during a cut, one site locked the account out and the other then reset it. After the heal the new password was refused everywhere.

**Cause.** A lockout wrote `pwdAccountLockedTime` and `ratchetLockoutEnd` at one version, the higher of the two. A lift looks at the lock's alone, so it could not reach that.

**Fix.** The end is an edit with a version of its own, also in a lockout that `follow` copies.
Raising the lift to the end's version was not built: the lift could then beat [a permanent lock](../lock-versions.md) that it had not seen.

**Test.** `LockoutTest.aLaterResetWinsThoughTheLockoutsEndWasWrittenApart`

**Cost.** None. A lockout that is written in one modify with other attributes [was fixed later](lockout-among-other-edits-beats-a-reset-and-a-lock.md).
