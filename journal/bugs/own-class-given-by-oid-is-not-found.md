# A site's own class was not found if given by its OID

**Found by.** A model, testing LDAP answers on real servers.

**How it showed.** The write was accepted, and no filter found the class.

**Cause.** Only built-in classes' OIDs have their names as normal form.

**Fix.** A write stores the name, or uses the spelling that the entry has. A filter looks for the OID too, which an import or an earlier release may have stored.

**Test.** `OwnSchemaTest.aClassIsTheSameByItsNameAndItsOid`.
