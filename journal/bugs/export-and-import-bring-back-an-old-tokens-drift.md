# An export and import brought back an old token's drift

**Found by** a model, in black-box testing of real servers.

**How it showed.** A token with a drift of five steps got a new secret, and its codes worked. After an export and import each right code got 49.

**Cause.** A drift is void if its version is below the secret's. An import gives both one version.

**Fix.** An export leaves a void drift out, and so does `recover`.

**Test.** `ExportedStateTest.aDriftIsLeftOutOnceItsTokenHasANewSecret`.
