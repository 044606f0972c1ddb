# An account with two values of nsAccountLock signed in

**Found by** a model, testing clients and connectors.

**How it showed.** An imported account whose `nsAccountLock` was both false and true signed in.

**Cause.** An import keeps several values where one is allowed, and only the first was read.

**Fix.** Any true value disables the account.

**Test.** `LockoutTest.anyOfSeveralImportedValuesDisables`.
