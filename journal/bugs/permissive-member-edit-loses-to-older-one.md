# A permissive member edit lost to an older one

**Found by** a model, testing LDAP answers on real servers.

**How it showed.** During a cut, a later permissive add of a member who was already there lost to an earlier removal in the other site.

**Cause.** An edit that changed nothing on its server got no stamp. `objectClass` and the other sets that merge by value had the same fault.

**Fix.** Each value that a request adds or deletes is stamped.

**Test.** `EffectiveEditsTest.aPermissiveEditThatChangesNothingHereBeatsAnEarlierOne`
