# A removed permanent lock erases a later lockout (open)

**Found by** a model, as a lead that another model then reproduced on real servers.

**How it showed.** During a cut, one site locked an account for good and removed that lock. The other then locked it out for an hour. After the heal it signed in on all four servers.

**Cause.** Both are kept in `pwdAccountLockedTime`, where the highest version wins. A lockout keeps a low version so that it loses to a permanent lock which its server had not seen. The removal has to beat that lock, so it beats the lockout too.

**Not fixed.** No order of versions has the removal above the lock, the lock above the lockout, and the lockout above the removal. The two would have to be stored apart, which changes the format. That was not tried.

**Test.** `known-issues/removed-permanent-lock-erases-a-later-lockout.py`.
