# A second password did not count against dormancy

**Found by.** A model, testing real servers after reading the code.

**How it showed.** An account got 49 five seconds after it was given a second password.

**Cause.** The check read `pwdChangedTime`, which is the oldest password's date.

**Fix.** `Dormancy` takes the newest password's date.

**Test.** `StrongSignInTest.aSecondPasswordCountsAgainstDormancy`.
