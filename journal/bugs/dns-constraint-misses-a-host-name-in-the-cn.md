# A DNS constraint missed a host name in the cn

**Found by** a model, in black-box testing of real servers.

**How it showed.** An authority that was limited to `lab.example` issued `CN=payroll.fernwood.example` with no other name. Under a rule that goes by `cn`, it signed in as that machine.

**Cause.** `NameLimits` held only alternative names to DNS limits, so as not to refuse people.

**Fix.** Where the `cn` finds the account, one of the dotted form counts as a DNS name, also beside a permitted alternative name. It is judged in the form that the search compares, so wide letters and outer spaces hide nothing. The cost is that such an authority cannot vouch for `CN=ann.lee` under such a rule. A name of one label cannot be told from a person's, and stays free.

**Test.** `CertificateTrustTest.aHostNameInTheCnIsHeldToDnsLimitsIfItFindsTheAccount`.
