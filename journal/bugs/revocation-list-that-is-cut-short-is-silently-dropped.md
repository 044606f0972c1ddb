# A revocation list that was cut short was dropped in silence

**Found by** a model, testing real servers after reading the code.

**How it showed.** A file of two lists, the second cut short, was taken. A certificate on the second list signed in.

**Cause.** The JDK stops without an error at a broken block after a good one.

**Fix.** A file of lists or authorities must be whole, or its write gets constraintViolation (19). See [the design](../certificates-and-keytabs.md).

**Test.** `CertificateTrustTest.aFileOfListsIsWholeOnlyIfItEndsWithOne`, `CertificateTrustTest.aStoredListThatIsCutShortStopsItsRuleAndStillRevokesInOthers`
