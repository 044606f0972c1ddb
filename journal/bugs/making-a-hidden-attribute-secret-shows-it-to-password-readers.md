# Making a hidden attribute secret showed it to password readers

**Found by** a model, in black-box testing of real servers.

**How it showed.** After an attribute was redefined with `SUP userPassword`, a reader whom its rule did not admit could read it.

**Cause.** Read rules were not asked about secrets.

**Fix.** A secret needs both its role and the read rules.

**Test.** `HiddenNamesTest.aRuleStillHidesAnAttributeThatHasBecomeASecret`.
