# A role passed to the next holder of its scope's name

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** A unit was renamed, and the board's unit took its name. The first unit's help desk then reset the chair's password.

**Cause.** The scope was a name.

**Fix.** [Scopes are bound to their entries](../bound-scopes.md).

**Test.** `BoundScopeTest.aRoleFollowsItsUnit` and `theNextHolderOfADeletedScopesNameIsHiddenAndNotOpened`, `RulesModelTest`
