# An undelete and an add both got a unique value

**Found by** a model, in black-box testing of real servers.

**How it showed.** An undelete in one site and an add in another crossed on the line, and left two entries with one address.

**Cause.** Only LDAP requests could be passed to the owner, and no LDAP request describes an undelete.

**Fix.** [One place routes every write](../one-route.md).

**Test.** `OwnerRouteTest.soIsAnUndelete`.
