# A restore to a time that came twice keeps the bad change

**Found by** a tester, on real servers.

The clocks were set back by 25 s after a mistaken delete. An export to the delete's time gave the second moment of that name, with the delete.

**Cause.** The restore read only the pieces since its backup, and the archive takes a backup just after such a step.

**Fix.** It reads the heads of all pieces, and the writes around each step. It refuses a time that the clock is known to have shown before the step.

**Test.** `MomentsTest.aTimeThatCameTwiceIsRefused`, with the archive running or stopped for each part.
