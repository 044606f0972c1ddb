# A class that was respelt as its OID could not be deleted

**Found by** a model, trying to break the fix for spellings on real servers.

**How it showed.** One modify deleted `uidObject` and added its OID. The class then showed twice, and survived a delete.

**Cause.** The editor took the two as one value and stamped only the new bytes, while the record kept both.

**Fix.** A built-in class is spelt as the entry has it, as the site's own classes already were.

**Test.** `MergingTest.aBuiltInClassThatWasRespeltAsItsOidCanBeDeleted`
