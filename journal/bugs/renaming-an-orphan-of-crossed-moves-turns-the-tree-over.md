# Renaming an orphan of crossed moves turned the tree over

**Found by.** A model, by checking the record of clients' requests and LDAP answers on unchanged 0.4.0 servers.

**How it showed.** Two units had been moved below each other. Renaming the one in `cn=LostAndFound` made them change places.

**Cause.** The rename kept the stored parent and gave it a newer stamp, so the cycle was cut at the other unit.

**Fix.** Such a rename stores `cn=LostAndFound` as the parent, which ends the cycle. The child of a deleted parent keeps that parent, so that an undelete still takes it home.

**Test.** `NamedValuesTest.anOrphanOfCrossedMovesKeepsItsPlaceWhenItIsRenamed`.
