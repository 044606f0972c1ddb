# The balancer never fell back for LDAPS

**Found by.** A model, testing unchanged 0.4.0 servers with real clients.

**How it showed.** With one server left, every sign-in over LDAPS failed.

**Cause.** The manual said to repeat the sections with port 636, which sent a plain check to the TLS port.

**Fix.** The recipe prints the sections for LDAPS, and they track the checks of port 389.

**Test.** `LoadBalancerTest.aServerThatIsAloneIsAvoidedUntilItIsTheLast`.
