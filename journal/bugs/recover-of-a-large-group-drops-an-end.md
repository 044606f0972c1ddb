# The recover of a large group dropped an end

**Found by:** a model, testing real servers after reading the code.

**How it showed:** after the recover of a group of 70,000, some members whose time had run out were members for good.

**Cause:** all ends went in the first write, and the server removed those that had passed before a later write added their members.

**Fix:** each end goes in the write that changes its member.

**Test:** `RecoveryTest.eachEndIsWrittenWithItsMember`.
