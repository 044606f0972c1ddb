# Broken WAN connection stops sign-ins behind photos

**Found by.** A model found it, testing the core on real server processes.

**How it showed.** The WAN link's connection was reset while photos crossed a line of 2 Mbit/s. Servers answered sign-ins with busy (51) for up to 6 s.

**One cause.** A server asked its site's writers to wait for it only while the way out moved. In the gap of the takeover a writer left it out, and acknowledged a write that it could show only after the photos.

**Fix, in part.** It asks until its site counts as cut off. That cures the simulated history. On real servers, on three overloaded cores, the one run after it still refused 59 sign-ins.
We did not find out why. Late servers may explain it, or a takeover that waits in the line's queue until the site is cut off. Simulated connections share no queue.

**Test.** `LongLineHistoriesTest.aBrokenConnectionBehindPhotosStopsNoReads`.

**Cost.** Such a write now waits through the takeover, as it did before and after it.
