# A new secret kept the old token's drift

**Found by** a model, by reading a change and testing it on real servers.

**How it showed.** After `oathSecret` was replaced under an assertion, right codes were refused.

**Cause.** A drift counts while its version is at least the secret's, and a conditional write gave the secret a low one.

**Fix.** Both attributes keep the clock's version, so the usual conflict rules decide for them.

**Test.** `ConditionalEditsTest.aTokensSecretKeepsTheClocksVersion`.
