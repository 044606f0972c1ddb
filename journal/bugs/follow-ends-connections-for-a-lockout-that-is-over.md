# `follow` ended connections for a lockout that was over

**Found by** a model that tested [an earlier fix](connection-outlasts-a-bar.md) on real servers. That fix caused it.

**How it showed.** An application signed in after its lockout on the old server had ended. When `follow` next looked at the entry, each of its connections got (50) and was closed.

**Cause.** Any new value of `pwdAccountLockedTime` marked the account as barred. `follow` writes a lockout once more after its end.

**Fix.** A write marks a lockout only if that is running, by its stored end or else by the policy. The server's own lockouts are always marked.

**Test.** `LockoutTest.aCopiedLockoutEndsSignInsUnlessItIsOver` and `WithdrawnAccessTest.writesThatBarNothingEndNothing`

**Cost.** None.
