# A test read the log before it was written

**Found by** CI, in a system test that a model wrote.

**How it showed.** `SiteTest.aCutOffSiteSavesWritesAndSaysSo` failed once, since the status said "cut off" before the log did.

**Cause.** The test waited for one sign of an event, and assumed the others.

**Fix.** `Cluster` has `awaitLog`, `awaitStatus`, `awaitMetric` and `awaitHttpStatus`, and each such assertion in the system tests now waits.

**Test.** The same tests, with the same assertions.
