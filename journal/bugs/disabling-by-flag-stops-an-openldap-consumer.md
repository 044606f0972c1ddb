# Disabling by a flag stops an OpenLDAP consumer

**Found by** a model that tested the cutover and the import against real servers.

**How it showed.** After `userAccountControl: 514` on an `inetOrgPerson`, the consumer failed at that entry, and the leaver went on signing in there.

**Cause.** The other flags were stored and sent, and OpenLDAP has no such attribute.

**Fix.** Active Directory's attributes are left out for an entry that has only built-in classes. The lock carries the state.

**Test.** `ExportedStateTest.aPlainAccountThatIsDisabledByAFlagReachesOpenLdapAsALock`.
