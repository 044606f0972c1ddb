# A `uniqueMember` with a UID is plain text (open)

**Found by** a model, as a lead that another model then reproduced on real servers.

**How it showed.** `uniqueMember: DN#'01'B` gave no `memberOf`, and kept the old name after a rename. The manual makes no exception for it.

**Cause.** The optional UID of RFC 4517 is read as a part of the DN's last value, so the value names no entry.

**Not fixed.** A stored reference has no place for the UID. Dropping it would change what the client wrote, and merge values that differ only there. Keeping it changes the stored form and the indexes. Neither was tried.

**Test.** `known-issues/unique-member-with-a-uid-is-plain-text.py`.
