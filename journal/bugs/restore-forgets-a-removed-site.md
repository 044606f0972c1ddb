# A restore drops a removed site's writes in silence

**Found by** a tester, on real servers.

A cut-off site saved a delete and was removed. A restore to a later moment lacked the delete and gave no warning, even after the site was readmitted and the archive had the write.

**Cause.** After the removal, pieces said that they had every site's writes, meaning those still listed. The restore stopped reading at the first such piece. It also kept the core's records up to there, so it could restore a removal from after the moment.

**Fix.** The restore reads all later pieces, and follows the roster in them. If a site loses all its servers before it was heard up to the moment, the command names it, and later pieces still count. The core's records are cut by time too.

**Test.** `MomentsTest.aRemovedSiteIsNamedAndItsWritesCountOnceItIsBack`, `aSiteThatWentBackAsAWholeWhileItWasCutOffIsNamed` and `aRemovalAfterTheMomentIsNotRestored`.
