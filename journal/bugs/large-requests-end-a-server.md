# Large requests to the admin port ended a server

**Found by** a tester, on real servers.

**How it showed.** A monitor whose account had been disabled sent each server 60 requests of 30 MB at once. Every server ran out of memory and ended.

**Cause.** The port's thread cannot read entries, so it let anyone with a sealed ticket or an open session send the largest body. The caller was judged only once the whole body was in memory, and nothing bounded the sum.

**Fix.** Such a caller may send 512 KiB, which is over twice the largest request of `verify`. Beyond that the port stops reading, and a worker judges the sender, who must be an administrator at that moment. The request then waits for room in `BodyRoom`. One sender gets as much as the largest request, and all together half as much again. The room is held until the handler has ended, since hanging up does not free the body.

**Not chosen.** A bound on the sum alone would let a disabled account keep administrators waiting. A monitor's single list of 15M IDs would also still fill a small heap as it is parsed.

**Tests.** `HttpPortTest`, `PersonsTest.anExportEndsAndNoLargeRequestIsKeptOnceThePersonIsDisabled`
