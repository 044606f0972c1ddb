# Authorities that certified each other signed nobody in

**Found by** a model, testing real servers after reading a fix that was not yet released.

**How it showed.** A rule with two such certificates refused every card. On 0.6.0 it worked.

**Cause.** An authority that another in the rule had issued was no anchor, so a cycle left none.

**Fix.** Every listed authority is an anchor, and the check of its issuers ends before a key repeats. See [the design](../certificates-and-keytabs.md).

**Test.** `CertificateTrustTest.authoritiesThatCertifiedEachOtherVouch`
