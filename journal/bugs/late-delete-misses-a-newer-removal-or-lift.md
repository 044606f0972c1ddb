# A late delete missed a newer removal of a member, or a lockout's lift

**Found by** a model, as a suspicion. It was shown in a test on real stores, and not on real servers.

**How it showed.** A delete that had waited through a short freeze was made, though another server had written to its entry since. So was a late write to the lock itself.

**Cause.** Newer writes were told by their versions. A lockout and its lift keep an old one, and a removal's stamp is in the member's record, which the group no longer leads to.

**Fix.** A stamp's time counts too. A group whose last change is in the freeze's second or later is not deleted, unless a stamp or this server's own earlier write explains that second.

**Test.** `LateDeletesTest.aNewerWriteCountsThoughItKeptItsVersion` and `aGroupIsNotDeletedAfterANewerRemovalOfAMember`.

**Cost.** A removal in the same second just before the freeze refuses the delete too.

**Left.** Another write to the group in that second or later can hide the removal. To see it, the group would have to store its last removal's stamp. That was not built: the delete takes no member back in. `LateWritesTest.aFurtherWriteToTheGroupHidesThatRemoval` shows it.
