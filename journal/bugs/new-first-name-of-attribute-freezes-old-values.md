# An attribute's new first name froze its old values

**Found by** a model, testing LDAP answers on real servers.

**How it showed.** After `badge` was defined as `( 'badgeNumber' 'badge' )`, deletes and replaces succeeded and changed nothing.

**Cause.** A record keeps values under the name that was first when they were written. Reads knew both names, and edits only the present one.

**Fix.** The first edit after the change empties the old name and writes all values under the new one. That one edit is a replace, so it does not merge with a concurrent add.

**Test.** `EffectiveEditsTest.valuesFollowTheirAttributeToANewFirstName`
