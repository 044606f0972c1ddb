# An assertion saw old memberships

**Found by** a model, testing LDAP answers on real servers.

**How it showed.** After an acknowledged removal from a group, a pipelined write that asserted `memberOf` was made.

**Cause.** The entry with its unapplied edits was kept from one write to the next. A membership changes the member's record with no edit of the member. The access guard saw the same copy.

**Fix.** The copy is made again when the memberships differ, and such an assertion [waits](assertion-on-usn-loses-updates.md).

**Test.** `EffectiveEditsTest.anEntryWithUnappliedEditsHasItsPresentMemberships`
