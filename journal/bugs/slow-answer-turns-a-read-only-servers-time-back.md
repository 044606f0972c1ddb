# A slow answer turned a read-only server's time back

**Found by** a model, in black-box testing of real servers.

**How it showed.** A line of 1 Mbit/s came back, and the first answer on it held 12 MB of photos. The server's time went back by some 16 s, so an ended account signed in again, and an ended membership returned.

**Cause.** [An answer's age](paused-read-only-server-turns-its-time-back.md) was known only as a lower bound, which is zero for the first answer on a link. That bound replaced a time that was right.

**Fix.** The time since the question is an upper bound. The server keeps its own time if that lies between the two, and otherwise takes the nearer.
So a time that runs ahead is set back only to the upper bound, which for an idle poll is half a second ahead.

**Test.** `PullerTest` and `SourceClockTest.anAnswerOfUnknownAgeMovesTheTimeOnlyIntoItsBounds`. We ran the steps above on real servers too.
