# A reader rule ignored its scope

**Found by** a model, testing real servers after reading the code.

**How it showed.** A rule gave an application the role `reader` with the scope `ou=devices`. It was saved without a word, and the application listed all people too.

**Cause.** The role is about the account: its limits, lockout and expiry. Nothing checked a scope against the role.

**Fix.** A write that gives a `reader` rule a scope, or a scoped rule that role, gets 19. A stored one keeps working. To honour the scope would protect nothing, since anyone can page past the size limit. It would also stop, at the upgrade, a feed that copies the whole base under a `password-reader` rule with a scope.

**Test.** `AccessTest.aReaderRuleTakesNoScope`.
