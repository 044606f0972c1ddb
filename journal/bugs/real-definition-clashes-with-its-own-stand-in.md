# A definition clashed with its own stand-in

**Found by.** A model, testing LDAP answers on real servers.

**How it showed.** A class whose superclass was a stand-in got (20).

**Cause.** When a definition had to wait, all stand-ins were admitted, its own too.

**Fix.** A stand-in whose name a waiting definition wants comes last, and that definition then keeps its own fault.

**Test.** `OwnSchemaTest.aDefinitionReplacesItsStandInThoughItBuildsOnAnother`.
