# An in-chain filter read hidden values

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** A rule hid one person's `manager`. An in-chain search found the people who report to that person, which gave the manager away.

**Cause.** Rights were checked only on the first entry of the chain.

**Fix.** A chain leads only through entries and values that the caller reads (`SeenEntry`), in searches and in assertions.

**Test.** `HiddenChainTest`
