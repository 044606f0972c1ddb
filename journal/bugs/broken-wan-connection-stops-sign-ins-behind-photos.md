# A broken WAN connection stops sign-ins behind photos

**Found by** a model, testing WAN faults on real servers.

**How it showed.** While 2 MB of photos crossed a line of 2 Mbit/s, the link's connection was reset. Servers that were not late answered sign-ins with busy (51) for up to 6 s.

**Cause.** By reading, a writer stops waiting for a reader that only waits for the WAN, during the moment in which the link does not move.

**Not fixed,** and it has no test yet. One cause was shown in the simulator and removed. A real run on overloaded cores then still refused 59 sign-ins.
