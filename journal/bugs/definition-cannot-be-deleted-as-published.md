# A definition could not be deleted as it is published

**Found by.** A model, testing LDAP answers on real servers.

**How it showed.** Deleting the text that `cn=schema` shows, or the OID, got (16).

**Cause.** A delete compared whole texts, and what is published is written anew.

**Fix.** A value that matches no stored text stands for the definition in force with its OID.

**Test.** `OwnSchemaTest.aDefinitionIsDeletedInItsPublishedFormOrByItsOid`.
