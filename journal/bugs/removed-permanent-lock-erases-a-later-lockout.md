# A removed permanent lock erased a later lockout

**Found by** a model, as a suspicion that another model then reproduced on real servers.

**How it showed.** During a cut, one site locked an account for good and removed that lock. The other then locked it out for an hour. After the heal it signed in on all four servers.

**Cause.** Both were kept in `pwdAccountLockedTime`, where the highest version wins. A lockout keeps a low version so that it loses to a permanent lock which its server had not seen. The removal has to beat that lock, so it beat the lockout too.

**Fix.** [The lockout has a register of its own](../lockouts-apart.md).

**Test.** `LockoutTest.theRemovalOfAPermanentLockEndsNoLaterLockout`.
