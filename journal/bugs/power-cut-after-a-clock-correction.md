# A power cut after a correction of the clocks kept all servers closed

**Found by** a tester, who tried to break [the check of the archive's folder](empty-archive-opens-restored-disks.md). No release had it.

**How it showed.** All clocks went back 40 s, and all servers lost power. They started once the clock had passed its old time, and took the archive's own folder for an old one.

**Cause.** The cluster's mark of the archive only rises, and the folder's time had gone back with the clock.

**Fix.** The archive tells the latest time that its folder has ever had. Each start's piece carries that on.

**Test.** `ArchiveTest.itsFolderIsNoOlderThanItWasOnceTheClocksHaveGoneBack`
