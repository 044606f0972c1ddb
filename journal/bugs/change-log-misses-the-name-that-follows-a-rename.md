# The change log missed the `name` that follows a rename

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A copy kept the old `name` of a renamed entry from Active Directory, and the `modrdn` had the wrong `deleteOldRDN`.

**Cause.** Every value in the event of a rename was taken for a naming value.

**Fix.** Only the values of the two RDNs are. Any other edit gets a modify.

**Test.** `ChangeLogValuesTest.aStoredNameFollowsARename`.
