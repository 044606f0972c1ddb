# The balancer kept clients on a cut-off server

**Found by.** A model, testing unchanged 0.4.0 servers with real clients.

**How it showed.** Pooled connections that were made while no server was ready stayed on a server that was cut off later, and took an old password.

**Cause.** Nothing in the recipe closed the connections of the fallback backend.

**Fix.** The fallback's check expects a result code equal to whether any server is ready, so it fails, and closes its connections, once one is. The frontend holds a client for a second if neither backend is up yet.

**Test.** `LoadBalancerTest.aConnectionThatWasMadeWhileNoServerWasReadyEndsOnceOneIs`.
