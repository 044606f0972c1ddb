# One reset connection ended a starting server

**Found by** a model, reading the code, and then shown on real servers behind a relay.

**How it showed.** The relay closed the first connection that a server made to its own address. The server exited, and said that the address did not lead to it.

**Cause.** It dialled once, and took any quick failure for a wrong address.

**Fix.** It dials up to eight times, 250 ms apart. An answer from another server still ends it at once. A wrong address is now reported about 2 s later.

**Test.** `PeerNetworkTest.dialsItsAddressAgainAfterARelayHasDroppedTheConnection`.
