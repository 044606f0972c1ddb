# A server that warmed up had its clients cut off

**How it showed.** A trace of `bench/serving failover` had three moments at which sessions lost their connections, for two faults. The third came 3 s after the revert, and took about 60 sessions.

**The cause.** A quick revert fits between two of HAProxy's checks, so clients went back to the server as soon as its port opened. `/ready` then answered 503 for `warming up`,
and the manual's recipe closes every connection to a server that is marked down. The warm-up had been timed only with clients that waited for `/ready`.

**The fix.** `warming up` is a 404, like `drained`. HAProxy then sends no new clients, and keeps those that it has.

**The test.** `ReadinessTest.aServerThatWarmsUpKeepsItsClientsAndIsReadyForWrites`.
