# A subtree administrator deleted an admitted group

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** She could not change the members of a group that a read rule admits, but could delete it.

**Cause.** The check looked for modifications of members, and a delete has none.

**Fix.** Deleting a group that has members counts as changing them.

**Test.** `WriteEffectsTest.anAdmittedGroupIsNotDeleted`
