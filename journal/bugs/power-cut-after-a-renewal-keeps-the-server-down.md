# A power cut after a renewal kept the server down

**Found by.** A model, following the manual on real servers.

**How it showed.** The disk had the new key and the old certificate, and the server exited at every start.

**Cause.** The certificate was overwritten with no sync, and nothing joined the two writes.

**Fix.** The old pair is [kept whole](../last-good-pair.md) until both new files are synced.

**Test.** `TlsTest.aCrashBetweenTheTwoFilesOfARenewalLeavesTheOldPair`.
