# Resetting the administrator's password changed another account

**Found by** a model, testing the operator's tools on real servers.

**How it showed.** With an ordinary `uid=admin`, `ratchet user password admin` overwrote that password and exited 0.

**Cause.** A name was looked up as a uid, and as a cn only if no uid matched.

**Fix.** A name is looked up among all accounts at once, and refused if two have it. `show` and `group add-member` share the look-up. Matching every cn would have made each user with a private group ambiguous. Our first try told accounts by `userPassword`, which that search may not read.

**Test.** `RescueTest.aNameThatTwoAccountsHaveChangesNeither`
