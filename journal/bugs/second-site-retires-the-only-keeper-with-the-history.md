# A second site retired the only keeper that had the history

**Found by** a model, trying to break other fixes on real servers.

**How it showed.** `drain` passed two of a site's three keepers. While they got new disks, a second site joined. The history then had a gap. No release has the bug.

**Cause.** [The third keeper](drain-of-two-fails-if-both-keep-the-history.md) had its role only while there was one site.

**Fix.** The three oldest servers of the cluster are keepers, however many sites it has.

**Test.** `KeepersTest`.
