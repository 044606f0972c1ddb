# A read rule's scope could not be renamed

**Found by** the model of the directory, in the first hundred seeds that had read rules.

**How it shows.** The administrator renames or moves the scope of a read rule, or an entry above it, and gets unwillingToPerform (53). The manual says that a scope follows its entry, and that only a namesake of a deleted scope is held back.

**Cause.** The check dates from when older servers knew a scope only by its name. It refused whenever any entry had that name, the scope's own too.

**Fix.** It refuses only if another entry has the name, or the scope has never had an entry.

**Test.** `ReadRuleTest.aScopeFollowsItsEntry`, and the history `scope-of-a-read-rule-cannot-be-renamed`.
