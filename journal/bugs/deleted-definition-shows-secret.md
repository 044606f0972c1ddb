# Deleting a definition showed its secret values

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** An attribute was defined with `SUP userPassword`. Once the definition was deleted, every account read its values.

**Cause.** The values were still served, and nothing showed any longer that they were secret.

**Fix.** Only administrators read an attribute that has no definition.

**Test.** `WriteEffectsTest.aSecretStaysHiddenWithoutItsDefinition`
