# Narrowing a role twice made a full administrator

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** Two sites each took one of two units from a scoped administrator. After the heal she read every hash, and wrote `cn=config`.

**Cause.** The merged rule had no scope, which meant the whole base.

**Fix.** [An emptied list is not an absent one](../bound-scopes.md), so the rule covers nothing.

**Test.** `NarrowedRuleTest.aRoleWhoseScopesMergeIntoNoneCoversNothing`, `RulesModelTest`
