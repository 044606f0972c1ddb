# A write that waited out a freeze of 30 ms undid a newer one

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A server that had just been late was frozen for 30 to 55 ms with a reset in its socket. A newer password that its site saved meanwhile was replaced.

**Cause.** A gap of under 60 ms counted for nothing, since the site waits that long for a server. It does not wait for one that it has named late.

**Fix.** On such a server a gap of 20 ms, which is one missed tick, is a short stall for the writes that arrived by its end. The tick went from 20 ms to 10 ms. A shorter freeze still goes unnoticed.

**Test.** `ShortStallsTest.onALateServerAMereGapIsAStall`.
