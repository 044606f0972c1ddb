# A `uniqueMember` with a UID was plain text

**Found by** a model, as a suspicion that another model then reproduced on real servers.

**How it showed.** `uniqueMember: DN#'01'B` gave no `memberOf`, and kept the old name after a rename.

**Cause.** The optional UID of RFC 4517 was read as a part of the DN's last value, so the value named no entry.

**Fix.** The UID is taken off before the DN is resolved, and put back after (`UidValue`). That alone makes imported and older values work, with nothing to migrate. A new value is a text with its entry's ID, since a link has no room for a UID.

**Weighed, and not built.** Refusing such values would have been less code, but an import would then have had to drop what a client had written.

**Test.** `MeaningsTest.aUniqueMemberWithAUidIsAMember`.
