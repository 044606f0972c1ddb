# An earlier lift erased a later lockout

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** During a cut, one site locked an account out and lifted that. The other site then locked it out. After the heal the account signed in everywhere.

**Cause.** A lockout or a lift took the version that it saw plus one, so the longer chain won whatever the times.

**Fix.** Such a change keeps the version that it saw, and wins by its time. Both still lose to a permanent lock.

**Test.** `LockoutTest.ofALiftAndALockoutTheLaterWins`
