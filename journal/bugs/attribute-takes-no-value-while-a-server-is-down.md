# An attribute took no value while a server was down

**Found by.** A model, in black-box testing of real servers.

**How it showed.** With one server of three down, a netgroup whose 10,000 hosts had been exchanged 27 times answered every add with adminLimitExceeded (11).

**Cause.** `Forgetting` refused new values from 262,144 remembered removals, a quarter of what an entry has room for.

**Fix.** That limit is deleted, and the entry's 16 MiB is the only one. So the refusal now comes at about a million removals: see [the design](../forgetting-and-absent-servers.md). A roll call that ended with its run was never called again, and now is.

**Test.** `ForgettingTest.whileAServerIsAwayNewValuesAreTakenUntilTheEntryIsFull`.
