# An upgrade forgot a revocation list in PKCS #7

**Found by** a model, testing real servers after reading a fix that was not yet released.

**How it showed.** After an upgrade from 0.6.0, the rule with the list refused good cards, and a revoked card signed in by the authority's other rule. Reading the code showed that a list with text or a certificate after it closed its rule too.

**Cause.** The reader that replaced the JDK's knew only bare lists, with nothing after the last.

**Fix.** It reads PKCS #7, and passes over certificates and remarks. See [the design](../certificates-and-keytabs.md).

**Test.** `CertificateTrustTest.aListCountsInABundleAndBesideCertificatesAndRemarks`
