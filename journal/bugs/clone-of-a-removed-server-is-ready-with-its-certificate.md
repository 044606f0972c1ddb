# A clone of a removed server was ready with that server's certificate

**Found by.** A model, following the manual on real servers.

**How it showed.** Once it had caught up it stopped asking for its own, and clients refused it.

**Cause.** A certificate that named no present member was taken for a balancer's.

**Fix.** Every server that the roster has known counts.

**Test.** `CloneCertificateTest.aCertificateOfARemovedServerIsForOthersAndAShortLifeIsNoAlarm`.
