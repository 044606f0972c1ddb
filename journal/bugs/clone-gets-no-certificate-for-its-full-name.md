# A clone got no certificate for its full name

**Found by.** A model, following the manual on real servers.

**How it showed.** It was ready, and clients refused `ldap7.fernwood.example`.

**Cause.** The signer added only the host of the clone's address.

**Fix.** For a short host name, it adds each form in which the old certificate names a server. A balancer's name that merely begins like a host's gives none. A full host name gets no other, since its first label can be chosen freely in any other domain.

**Test.** `CertificateNamesExtensionTest`.
