# A certificate survived its removal

**Found by.** A model, testing LDAP answers on real servers.

**How it showed.** A replace of `userCertificate` succeeded and left `userCertificate;binary` as it was.

**Cause.** Reads took the two for one attribute, and edits did not.

**Fix.** An edit sees the values of both and writes them under one. Its removals are stamped on both, for a server that added the other.

**Test.** `MergingTest.aCertificateIsOneAttributeWithAndWithoutTheBinaryOption`.
