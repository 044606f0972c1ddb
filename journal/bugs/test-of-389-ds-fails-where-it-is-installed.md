# The test of 389-ds failed where that server is installed

**Found by** a model, in the long tier. The fault was the test's.

**How it showed.** `MovingInTest.from389DirectoryServer` waited 90 s for a server that never started.

**Cause.** Its script adds the user `dirsrv` to a copy of the machine, and stopped if the machine had that user already.

**Fix.** It adds the user only if there is none.

**Test.** That test, on a machine with the package `389-ds-base`.
