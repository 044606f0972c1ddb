# The change log left a removed certificate in a copy

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A search gave `userCertificate;binary`, and the record of a delete said `userCertificate`.

**Cause.** Records used the stored name of an attribute.

**Fix.** They use the name that a search gives, and join the edits of stored names that share it.

**Test.** `ChangeLogValuesTest.aCertificateAlwaysHasTheBinaryOption`.
