# A constraint on DNS names refused people's cards

**Found by** a model, testing real servers after reading a fix that was not yet released.

**How it showed.** A card for `CN=ann` got invalidCredentials (49) from an authority that was limited to one DNS domain. OpenSSL and 0.6.0 accept it.

**Cause.** The new check of an authority's limits used the JDK, which takes the `cn` for a host's name.

**Fix.** `NameLimits` applies a constraint only to names of its form. See [the design](../certificates-and-keytabs.md).

**Test.** `CertificateTrustTest.aConstraintAppliesOnlyToNamesOfItsForm`
