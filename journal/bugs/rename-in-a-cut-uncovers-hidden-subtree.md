# A rename in another site uncovered a hidden unit

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** One site added a rule that hid a unit, while the other renamed the unit. After the heal all four servers showed its entries.

**Cause.** The scope was a name, and the renaming server did not have the rule.

**Fix.** [Scopes are bound to their entries](../bound-scopes.md).

**Test.** `BoundScopeTest.aRuleHidesAUnitThatWasRenamedElsewhere`, `RulesModelTest`
