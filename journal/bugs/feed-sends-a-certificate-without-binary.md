# The feed sent a certificate without ;binary

**Found by** a model, in black-box testing of real servers.

**How it showed.** A consumer that asked for `userCertificate;binary` got `userCertificate`.

**Cause.** Only the path for searches chose the encoding.

**Fix.** `EntryWriter.encoded` serves both.

**Test.** `FeedTest.aCertificateIsSentInTheEncodingThatASearchGives`.
