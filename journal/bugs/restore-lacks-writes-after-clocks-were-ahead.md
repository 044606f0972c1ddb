# A restore lacks saved writes after the clocks were ahead

**Found by** a tester, on real servers.

All clocks were an hour ahead for one write. Later the archive was down for 15 s. An export to a moment after that lacked ten deletes, and had an entry without its parent.

**Cause.** Each later write said that its server had seen a date an hour ahead, and was counted as made then.

**Fix.** That date now excludes a write only if a write with such a date is itself left out. Where the dates cannot tell, the moment is refused.

**Test.** `MomentsTest.writesAfterTheClocksWereAheadCountByTheirOwnDates` and `aWriteThatACutOffSiteHasDatedAheadIsNotLeftOutInSilence`.
