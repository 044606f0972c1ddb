# `follow` said "In step" while a stand-in still named a renamed person

**Found by** a model, testing `follow` against a real slapd with the refint overlay.

**How it showed.** An attribute of the old server's own schema was imported as a stand-in. refint renamed one of its values and removed another. The copy kept both, and a newcomer inherited one. 0.4.0 does the same.

**Cause.** refint tells no consumer, so `follow` reads again whatever named the entry. It finds those by a search of DN attributes, and a stand-in is text.

**Fix.** The server reports the DNs that a copied entry's stand-ins hold, and the rename or delete of one starts a whole comparison. The first try did this in the command alone, for every type outside the standard schema. That would have compared everything again for attributes that the cluster does know, and kept all their values in memory.

**Test.** `FollowTest.aStandInFollowsTheOldServersRenamesAndDeletes`.
