# Recover woke a dormant account

**Found by.** A tester, on real servers.

**How it showed.** A dormant account was deleted, and later added again by `recover`. Its old password signed in.

**Cause.** Idle time counts from an account's add, and that was dated by the recovery.

**Fix.** An account that is added again gets the time of its first add as `ratchetIdleSince`, and idle time counts from that.

**Test.** `RecoveryTest.aDormantAccountThatIsAddedAgainStaysBarred`.
