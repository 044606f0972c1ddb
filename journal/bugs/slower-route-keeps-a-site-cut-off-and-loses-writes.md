# Slower route keeps a site cut off and loses writes

**Found by.** A model found it, testing the core on real server processes.

**How it showed.** A WAN of 20 ms was silent for 2 s and came back at 600 ms. The sites still counted as cut off 45 s later, and a revert of one brought a deleted user back.

**Cause.** A cut ended only when confirmations took under 450 ms more than the least time ever seen on the link. So a longer route looked like a backlog for ever.

**Fix.** Three long waits on a working link with no backlog set its round trip anew. See [long lines](../long-lines.md).

**Test.** `LongLineHistoriesTest.aCutEndsThoughTheRouteHasBecomeLonger`, and `WanWindowTest` for the same mistake in a backlog's window.
`aBacklogThatStaysIsNotTakenForALongerRoute` fails without the check for a backlog going out. No test fails yet without the check for one coming in.

**Cost.** In the simulator the cut ends 4 s after such a heal at 600 ms, and 8 s after it at 1,200 ms.
