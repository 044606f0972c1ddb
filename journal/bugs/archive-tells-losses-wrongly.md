# The archive tells of lost writes wrongly, in three ways

**Found by** a tester, on real servers.

The time that it offered for lost writes lacked them. After a revert of all and a `reopen`, it said nothing of a loss. And it took the removal of an idle site for one.

**Cause.** It noted the last time at which it had every site's writes, and only if the timeline stayed the same. It compared all changes, the core's own records among them.

**Fix.** Pieces now name each run's last write. A restore finds a loss wherever the archive began anew in the same epoch without some of those, unless they came back. It offers the end of what came before. If only records are lost, the archive lowers its heads and goes on with no gap.

**Test.** `MomentsTest.theTimeThatIsOfferedForLostWritesHasThem` and `theLossOfTheCoresOwnRecordsLeavesNoGapAndTheyMayComeBack`.
