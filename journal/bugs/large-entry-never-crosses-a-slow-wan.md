# A large entry never crossed a slow WAN

**Found by.** A model, in stress testing of unchanged 0.4.0 servers with large data.

**How it showed.** One 8 MB photo on a 10 Mbit/s line stopped all replication between two sites. In 71 s the line carried 91 MB and
delivered nothing, so a deleted user went on signing in.

**Cause.** A link counted as alive only when a whole message came. The busy link was replaced as a parent after 100 ms and closed after 6 s,
and each new one began the photo again. Spare links saw no progress for 3 s and fetched it too. A bulk stream whose one message took over 5
s lost its slot in the same way.

**Fix.** `Network.isArriving` says that a frame has begun and its bytes keep coming, and `Peer` counts that as hearing. A frame over 256 KiB
may pause for 1 s, since a full line replaces lost packets slowly. `LargeChanges` keeps a large change out of the heads that another site's
spare link compares, for as long as 1 Mbit/s needs and at most 30 s. A bulk stream gets the same allowance. Nothing changes on the wire, so
it helps during an upgrade too. Cutting changes into pieces on the wire was considered: it needs a new message and resumable state, and the
pulls would still have been repeated. The cost is that a server which dies silently in the middle of a large frame is replaced 1 s later.

**Test.** `LargeChangesTest.aChangeCrossesASlowLineOnce` in the simulator, and `SlowLineTest` on real sockets.
