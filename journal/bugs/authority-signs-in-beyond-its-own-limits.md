# An authority signed in beyond its own limits

**Found by** a model, testing real servers after reading the code.

**How it showed.** An authority that was limited to one mail domain vouched for an address in another. So did one that had expired.

**Cause.** Every authority in a rule was a trust anchor, of which the JDK uses only the name and the key.

**Fix.** An authority's own dates, name constraints and path length are checked, and those of its issuers in the rule. See [the design](../certificates-and-keytabs.md).

**Test.** `CertificateTrustTest.anAuthoritysNameConstraintsHoldWhetherOrNotItsRootIsListed`, `CertificateTrustTest.anAuthoritysPathLengthHolds`, `CertificateTrustTest.anOpenConnectionEndsWithItsAuthority`
