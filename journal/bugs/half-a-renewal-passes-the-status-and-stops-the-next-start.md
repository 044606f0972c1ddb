# Half a renewal passed the status, and stopped the next start

**Found by.** A model, following the manual on real servers.

**How it showed.** With a new certificate and the old key, the admin port stopped answering, nothing warned, and the next start failed.

**Cause.** The admin port and the audit sender read the files unchecked, and the last good pair was only in memory.

**Fix.** All use the pair that LDAP has checked. It is [kept on the disk](../last-good-pair.md) while the files do not fit, and that is an alarm.

**Test.** `TlsTest.halfARenewalIsReportedAndTheNextStartHasTheLastGoodPair`.
