# A console write that waited out a freeze undid a newer one

**Found by** a model, testing suspected losses on real servers.

**How it showed.** A password change was sent to a frozen server, and its sender hung up. At the thaw it beat a password that had been saved meanwhile.

**Cause.** Only LDAP's writes checked for a freeze or a client that had left.

**Fix.** Every write of the admin port has a `WaitingClient`, which makes the same checks. See [abandoned writes](../abandoned-writes.md).

**Test.** `FrozenServerTest.norDoWritesFromTheConsole`
