# An undelete uncovered a hidden unit

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** A hidden unit was deleted, its parent renamed, and the unit undeleted. Every account then read it.

**Cause.** The rule kept the old name, and the check of renames skipped a scope that named no live entry.

**Fix.** [Scopes are bound to their entries](../bound-scopes.md). Below format 3 the parent's rename is refused until the rule has the new name.

**Test.** `BoundScopeTest.aRuleHidesAUnitThatComesBackUnderARenamedParent`
