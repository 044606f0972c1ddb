# Two sites that disagree on the time save nothing

**Found by** a model, in one of 1,500 random seeds. It came with [the time on confirmations](write-after-a-hidden-pause-is-dated-early.md), and was in no release.

**How it showed.** One of three sites had died, and all other servers had lost power together. The two sites' clocks were 1.2 s apart. One site then answered every write with timeLimitExceeded (3), although each was confirmed within 43 ms.

**Cause.** With no median of the voters, each site goes by its own clocks. A confirmation carries that time too, but the answer to a question left it out, since no peer should take it. A confirmation counts as a leap if it is ahead of the peer's last answer, and there was none. So each one was a leap.

**Fix.** A server answers with that time too, under the serial 0, so a steady difference is no leap. Nobody takes such a time, unless it has leapt since the same peer's last answer. That shows a pause of one's own.

**A wrong guess.** We first only noted such answers. A server then learnt its peer's new time after a hidden pause, saw no leap, and had early writes acknowledged.

**Tests.** `ClockHistoriesTest.twoSitesThatGoByTheirOwnClocksBothSave` and `aSiteThatGoesByItsOwnClocksStillNoticesAHiddenPause`.
