# Narrowing a read rule twice opened everything

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** Two sites each removed a different attribute, or scope, from a rule for anonymous callers. The merged rule showed them all attributes, or the whole base.

**Cause.** The values merge one by one, and a rule with none meant all.

**Fix.** [An emptied list is not an absent one](../bound-scopes.md). Such a rule opens nothing, and one that has lost its scopes hides its attributes everywhere.

**Test.** `NarrowedRuleTest.aReadRuleWhoseAttributesMergeIntoNoneOpensNothing` and `aReadRuleWhoseScopesMergeIntoNoneOpensNothingAndHidesNoLess`
