# A large revocation list ended every server

**Found by** a model, testing real servers after reading the code.

**How it showed.** After a list of 300,000 cards was written, all servers ran out of their 512 MB of heap, and again after each start.

**Cause.** The JDK's objects took about 20 times the list's 14.7 MB. Each thread that found the configuration outdated parsed every list for itself.

**Fix.** One thread parses a list, once, when a certificate first asks. It is kept as eight bytes a card, and all lists together have a limit. See [the design](../certificates-and-keytabs.md).

**Test.** `CertificateTrustTest.aListIsParsedOnceAndAllListsHaveALimit`
