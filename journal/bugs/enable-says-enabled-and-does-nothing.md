# Enable said "Enabled" and did nothing

**Found by.** A model, testing real servers after reading the code.

**How it showed.** An account with a permanent `pwdAccountLockedTime` still got 49.

**Cause.** The button cleared only `nsAccountLock`.

**Fix.** It lifts both. The button and `user enable` then judge the account, and name what still bars it.

**Test.** `BarTableTest.enableSaysEnabledExactlyIfTheAccountCanThenSignIn`.
