# Broken WAN connection stops sign-ins behind photos

**Found by.** A model found it, testing the core on real server processes.

**How it showed.** The WAN link's connection was reset while photos crossed a line of 2 Mbit/s. Servers answered sign-ins with busy (51) for up to 6 s.

**First cause.** A server asked its site's writers to wait for it only while the way out moved. In the gap of the takeover a writer left it out, and acknowledged a write that it could show only after the photos.

**First fix.** It asks until its site counts as cut off. That cured the simulated history, but real servers on busy cores still refused sign-ins.
We guessed at a takeover that waits in the line's queue. Traces showed otherwise: the way out moved again within 0.25 s, and servers refused that no writer had left out.

**Second cause.** A writer that was silent for 60 ms had a third server stand in for it. That server's lease named the writer's small write, which was not acknowledged and lay behind the photos in the reader's journal.
The writer answered again at once, but the reader went on waiting to show that write.

**Second fix.** A reader drops such a lease, and asks again, once it needs the writer's own lease again. A dropped lease grants nothing, so no answer can be older for it.
Before, the real case refused sign-ins in each of three runs. With the fix it refused none in two runs, of five turns and three.

**Tests.** `LongLineHistoriesTest.aBrokenConnectionBehindPhotosStopsNoReads`, and `SlowLineHistoriesTest.aWriterThatIsSilentForAMomentStopsNoReads`.

**Cost.** Such a write now waits through the takeover, as it did before and after it.

**What is left.** A reader that is [itself paused](pause-behind-photos-stops-sign-ins.md).
