# An idle limit that was set with an assertion barred everyone

**Found by** a model, in black-box testing of real servers.

**How it showed.** A tool set `ratchetMaxIdle` for the first time, and asserted that the policy was unchanged. Every account that was older than the limit got 49 at once.

**Cause.** `IdleLimit` took the attribute's version for the time at which it was set. A conditional write keeps the version that it read, which was 1.

**Fix.** It also goes by the stamp's time. That mends a policy that 0.6.0 wrote in this way, which giving the write a later version would not.

**Test.** `StrongSignInTest.anIdleLimitThatIsSetUnderAnAssertionCountsFromThen`.
