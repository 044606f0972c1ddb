# A permanent lock in another spelling did not lock

**Found by** a model, in black-box testing of real servers.

**How it showed.** `pwdAccountLockedTime: 0000010100Z` was saved, and a filter found it equal to `000001010000Z`, but the account signed in.

**Cause.** The lock was known by the start of its text, in two places. Any other spelling passed for a lockout that ended long ago.

**Fix.** `LaterLockout.isPermanent` also compares the instant, and is the only rule.

**Test.** `LockoutTest.thePermanentLockHoldsInEverySpelling`.
