# Follow gave two entries one entryUUID

**Found by** a model, testing clients and connectors on real servers.

**How it showed.** During a WAN cut it moved to a server of the other site, and added again what it had added in the first.

**Cause.** It went on with any server, and an add got a new key each time.

**Fix.** It carries a session token from server to server, and two adds would merge anyway. See [one entry for an entryUUID](../one-key-a-uuid.md).

**Test.** `CopyIdentityTest.soDoThoseOfAnotherServersEntry`
