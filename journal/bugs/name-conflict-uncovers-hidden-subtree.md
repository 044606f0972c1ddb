# A name conflict uncovered a hidden unit

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** Two sites each added `ou=vip` during a cut, and one added a rule that hid it. That unit lost its name, and every account read its entries.

**Cause.** The scope was compared with the shown name, which had the conflict's mark.

**Fix.** [Scopes are bound to their entries](../bound-scopes.md). A rule also hides whatever has its scope's name, without the marks.

**Test.** `BoundScopeTest.aUnitThatLosesItsNameKeepsItsRulesAndItsRivalGainsNoRight`
