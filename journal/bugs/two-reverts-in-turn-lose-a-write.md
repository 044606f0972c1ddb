# Two reverts in turn lose a write

**Found by.** A model found it, testing sites and leases on real server processes.

**How it showed.** A clone saved writes on itself and one witness. The witness was reverted and served again, then the clone was reverted, and the writes were gone.

**Cause.** A gate asked a server's witnesses, and not those whose witness it had been.

**Fix.** A server lists its wards in a replicated record, and its gate needs their answers. See [wards](../wards.md).
Inside a site, that has since given way to [asking a group of the site](../gate-asks-the-site.md).

**Test.** `GateHistoriesTest.twoRevertsInTurnLoseNoSavedWrite`.
