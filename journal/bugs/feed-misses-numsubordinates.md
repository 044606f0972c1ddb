# The feed missed changes of numSubordinates

**Found by** a model, testing the feed on real servers.

**How it showed.** A client that asked for `numSubordinates` kept a parent's old count after a child was added.

**Cause.** `Dependencies` looked for the attribute only in the filter.

**Fix.** It looks in the selection too. `+` does not select it, so other searches cost what they did.

**Test.** `FeedTest.aParentChangesWithItsFirstAndLastChild`
