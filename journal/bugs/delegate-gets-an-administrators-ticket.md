# A delegate got an administrator's ticket

**Found by** a model, testing real servers after reading the code.

**How it showed.** With a KDC set up as the manual says, a subtree administrator wrote an administrator's principal into another account's `krbCanonicalName`, and `kinit` gave him a ticket in her name.

**Cause.** The guard, and the uniqueness of `krbPrincipalName`, held only with a `ratchetKeytab`. That says whether LDAP takes tickets, and not whether a KDC reads its principals here.

**Fix.** Both hold always, since no setting tells whether a KDC does.

**Test.** `TicketTest.principalsAreGuardedWithoutAKeytabToo`
