# numSubordinates was never returned

**Found by.** A model, testing LDAP answers on real servers.

**How it showed.** A search that named it got nothing.

**Cause.** It was missing from the computed attributes that a reply may have.

**Fix.** It is sent when it is named, and counted off the network thread.

**Test.** `SearchTest.numSubordinatesComesWhenItIsNamed` in `ldap`.
