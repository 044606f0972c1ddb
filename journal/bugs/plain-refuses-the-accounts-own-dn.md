# SASL PLAIN refused the account's own DN

**Found by** a model, testing real servers after reading the code.

**How it showed.** A bind as `ann` with her DN, or `u:ANN`, as the authorization identity got insufficientAccessRights (50).

**Cause.** The two names were compared as text.

**Fix.** The accounts that they find are compared, once the password has proved right. Before that, the answer would tell anyone which DN a `uid` has.

**Test.** `SaslTest.plainTakesEveryNameOfTheAccountAsItsIdentityAndTellsAGuesserNothing`
