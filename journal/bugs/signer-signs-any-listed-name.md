# A signer signed any listed name

**Found by** a model, reading the code.

**How it showed.** A holder of the cluster secret can have any name listed, and got a certificate for it from the cluster's authority.

**Cause.** The signer looked only at the roster.

**Fix.** It also dials the listed address, and signs only if a server of the cluster answers under it. A limit to one DNS domain was weighed, but would refuse a clone in a new one. Whoever has the secret still gets the names that the authority has signed before, since a clone needs those.

**Test.** `CloneCertificateTest.itIsNotReadyUntilAServerWithTheAuthorityHasSignedForIt`
