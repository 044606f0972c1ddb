# Enable lifted a permanent lock that the page never showed

**Found by** a model, in black-box testing of real servers.

**How it showed.** The help desk's page showed an account as disabled. An administrator then locked it for good, and Enable on the old page lifted both bars.

**Cause.** The page's state had the version of `nsAccountLock`, but none of the lock.

**Fix.** It now has the version of the mark that each permanent lock stamps. That of the attribute would also change with each lockout, and refuse the reset that the caller asks for.

**Test.** `DeskActionsTest.norAPermanentLockOfAnAccountThatItShowedAsDisabled`.
