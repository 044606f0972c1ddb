# A URL that follows a space is ignored

**Found by** a tester, on real servers.

With `--url "A, B"`, the archive stayed behind while A was down.

**Cause.** The parts were neither stripped nor checked until they were needed.

**Fix.** Every command strips each URL, and refuses a bad one at its start.

**Test.** `ClusterOptionsTest`.
