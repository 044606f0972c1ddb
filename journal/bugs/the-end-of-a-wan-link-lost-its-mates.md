# The end of a WAN link lost its mates, and kept the link

**Found by** a model, on real 0.7.0 servers behind relays.

**How it showed.** When the server at which another site's link ended was cut from its mates alone, their writes waited for 1.5 to 3 s.

**Cause.** It went on pulsing to the other site, which therefore kept the link. The mates had no way out until a detour was due.

**Fix.** Such a server sends its members echoes. When most are silent for 70 ms, it tells other sites that it [lags](../holders-that-lag.md), and they move the link.

**Test.** `SickRolesTest.theEndOfAWanLinkThatLosesItsMatesHoldsUpTheirWritesOnce`.
