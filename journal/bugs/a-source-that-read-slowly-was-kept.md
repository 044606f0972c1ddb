# A source that read its layers slowly was kept

**Found by** a model, in the simulator and then on real servers, one of which took 1.5 s for each read of a layer.

**How it showed.** A site had not healed after 70 s, though two other servers had the backlog. Its servers passed `/ready`, and answered no sign-in within 3 s. In the simulator a heal did not end behind a relay whose disk hung after its own fetch, or behind three clones that passed nothing on.

**Cause.** A borrower left a source only if that lagged in its turns, or had been ready for 10 s without sending a byte. It cannot tell a slow disk at the source from a slow line.

**Fix.** A server whose uploads mostly wait for its own disk [says that it lags](../holders-that-lag.md). The same heal takes 4 s.

**Test.** The cases with `UPLOAD` in `SickHoldersTest`, and `DownloadTest`.
