# The last server to thaw accepted an old password

**Found by.** A model, in testing of sites and leases on unchanged 0.4.0 servers.

**How it showed.** Two servers of three were paused, and then the third. The two resumed and saved a password. The third resumed and accepted the old one.

**Cause.** The third had excused the others before it froze, and the excuse outlived its pause.

**Fix.** Under [the rule](../one-rule-for-leases.md), a pause of 300 ms ends every excuse. The server then needs each lease itself, or a catch-up.

**Test.** `LaggingReaderHistoriesTest.aLongPauseEndsTheExcusesOfServersThatWereFrozenBefore` and `serversThatWereFrozenTogetherDoNotVouchForEachOther`. The simulator's
random faults now include overlapping pauses.
