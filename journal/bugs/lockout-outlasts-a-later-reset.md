# A lockout in one site outlasted a later reset in another

**Found by** a model, on real servers (K51).

**How it showed.** During a cut, one site locked an account out. The help desk then reset its password in the other. After the heal the new password was refused everywhere.

**Cause.** A reset lifted only a lockout that its server showed.

**Fix.** A reset by anyone but the owner always carries the lift, with [a lockout's low version](../lock-versions.md). So the later of the two wins, and a permanent lock beats both.
The owner's own change lifts no unseen lockout: on one server that lockout would have stopped the change.
[One case was left](lockout-still-outlasts-a-later-reset.md) at first.

**Test.** `LockoutTest.ofAResetAndALockoutTheLaterWins`

**Cost.** One more stamp in each account that was reset. 0.4.0's manual said that the lockout runs its time, which now holds only for the owner's change.
