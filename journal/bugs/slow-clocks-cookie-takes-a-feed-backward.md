# A slow clock's cookie took a feed backward

**Found by** a model, testing real servers after reading the code.

**How it showed.** A consumer learned of a delete from a server whose clock was 15 minutes slow. It took its cookie to a cut-off server, which sent its whole stale result and not busy (51).

**Cause.** A cookie was dated, and its age judged, by the machine's clock. So the second server took it for an old one.

**Fix.** Both use the cluster's time. The change numbers for OpenLDAP still follow the machine's clock, since they only have to rise, and each search starts above its cookie.

**Test.** `FeedTest.aCookieIsDatedByTheClustersTime`.
