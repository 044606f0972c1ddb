# An authority signed in beyond its own limits

**Found by** a model, testing real servers after reading the code.

**How it showed.** An authority that was limited to one mail domain vouched for an address in another. So did one that had expired.

**Cause.** Every authority in a rule was a trust anchor, of which the JDK uses only the name and the key.

**Fix.** An authority that another in the rule has issued is a link, and no anchor. An anchor's own dates, name constraints and path length are checked. See [the design](../certificates-and-keytabs.md).

**Test.** `CertificateTrustTest.anAuthoritysNameConstraintsHoldWhetherOrNotItsRootIsListed`, `CertificateTrustTest.anAuthoritysPathLengthHolds`, `CertificateTrustTest.anOpenConnectionEndsWithItsAuthority`
