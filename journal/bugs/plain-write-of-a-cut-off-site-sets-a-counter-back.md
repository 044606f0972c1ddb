# A plain write of a cut-off site sets a counter back

**Found by** a model, reading the manual and the code, and then shown on real servers.

**How it shows.** One site moves a counter from 1 to 4 with assertions. The other sets it to 2 without one. After the heal it is 2.

**Cause.** A conditional write stops waiting for a site that is out of reach, and the plain write comes after it.

**Open.** Both writes were saved, so one must give way. See [ordering plain writes](../ordering-plain-writes.md).

**Test.** `known-issues/writes/plain-write-of-a-cut-off-site-sets-a-counter-back.py`, expected to fail.
