# A rename joined an admitted group

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** A subtree administrator renamed a group that a read rule admits to `member=HER-DN` and back, and so became a member.

**Cause.** The check looked at a request's modifications, and a rename has none.

**Fix.** The [guard](../checking-effects.md) also judges the values that a new name adds and removes.

**Test.** `WriteEffectsTest.aRenameDoesNotJoinAnAdmittedGroup`
