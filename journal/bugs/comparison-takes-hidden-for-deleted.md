# A comparison takes what is hidden for deleted

**Found by** a model that tested the cutover and the import against real servers.

**How it showed.** `follow` deleted entries, and erased passwords, that its account could not read.

**Cause.** Not being shown was taken for not being there.

**Fix.** It [asks for evidence](../following-both-sides.md#hidden-or-gone) first.

**Test.** `FollowTest.whatIsHiddenStaysAndWhatIsDeletedGoes`.
