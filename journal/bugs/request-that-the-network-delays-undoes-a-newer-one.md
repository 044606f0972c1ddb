# A request that the network delays undoes a newer write

**Found by** a model, reading the manual and the code, and then shown on real servers.

**How it shows.** A write is held in the network for three seconds, and then replaces what another client has saved meanwhile.

**Cause.** An LDAP request carries no date.

**Open.** A server cannot tell it from a request that was sent just now, so no fix is possible there. An assertion guards against it.

**Test.** `known-issues/writes/request-that-the-network-delays-undoes-a-newer-one.py`, expected to fail.
