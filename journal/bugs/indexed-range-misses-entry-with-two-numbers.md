# An indexed range missed an entry with two numbers

**Found by.** A model, testing LDAP answers on real servers.

**How it showed.** `(&(uidNumber>=10)(uidNumber<=20))` missed an imported account with 5 and 25, which a scan found.

**Cause.** Two bounds on a single-valued type were read as one range of the index.

**Fix.** A small index lists the entries that have several values all the same, and they are candidates too. Until it is built, each bound is read by itself. Always doing so was not built, as a narrow range among millions of accounts would scan.

**Test.** `ClosedRangeTest`.
