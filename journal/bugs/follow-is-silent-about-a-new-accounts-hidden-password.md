# follow was silent about a new account's hidden password

**Found by** a model, testing real servers after reading the code.

**How it showed.** An account that was added on the old server arrived without its password, which was hidden from the follower. The command said that it was in step.

**Cause.** A hidden password was listed only if the entry had one here.

**Fix.** It is listed for every account, when it is added and at each later try. A unit or a group, which nobody signs in as, is not.

**Test.** `MirroredSignInsTest.aNewAccountWhosePasswordIsHiddenIsListedEachTime`.
