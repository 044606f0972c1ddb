# An import missed a fine-grained policy if the export had no memberOf

**Found by** a model, testing real servers after reading the code.

**How it showed.** An account whose password had expired under its group's policy signed in, and one whose password never expired was locked.

**Cause.** The import found an account's groups by its `memberOf` alone. That attribute is derived, so an export may well leave it out.

**Fix.** An import also follows `member` down from each group that a policy names, in ranges too. `follow` does not: a running domain always gives `memberOf`, and a list of members that was read at the start would go stale.

**Test.** `CarriedOverTest.aFineGrainedPolicyComesBeforeTheDomains`.
