# Two leaders of a heal followed each other for ever

**Found by.** A model, by a search of the simulator's seeds (405123 at `a1d89fe6`). It was not reproduced on real processes.

**How it showed.** The only server of a site stayed at its gate after a sweep, since nobody confirmed its journal. The sweep was not at fault.

**Cause.** Two servers of the other site led a heal in bulk at once. Each gave up its own round, and then staged the other's, which was still on its way.
A follower keeps its rounds while its leader has any staged, so each kept the other's, and the site kept theirs. A site with staged rounds takes no backlog from elsewhere.

**Fix.** `Staged` says whether its sender leads. Only a leader's rounds keep a follower waiting, so these are dropped after five seconds.

**Cost.** One byte in a message of format 3.

**Test.** `BulkHealTest.twoLeadersThatFollowEachOtherDoNotHoldUpTheHeal`.
