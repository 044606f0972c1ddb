# A balancer with a removed server's name had no ready server

**Found by** a model, which read a fix and tried to break it on real servers.

**How it showed.** Once their certificates named only the balancer, all servers failed `/ready`.

**Cause.** A name of any server that had ever been listed made a certificate count as that of another server.

**Fix.** Servers that have left count only for a clone. A clone behind such a balancer still needs its own name in its certificate.

**Test.** `CloneCertificateTest.aCertificateOfARemovedServerIsForOthersAndAShortLifeIsNoAlarm`. It had expected 503 of a server that was no clone, and now expects it of a clone.
