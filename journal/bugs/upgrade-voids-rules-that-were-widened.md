# The upgrade ended a role that had been widened on purpose

**Found by** a model, testing the upgrade on real servers. No release had this bug.

**How it showed.** Under 0.4.0 an administrator deleted a help desk's only scope, to give it the whole base. After the upgrade its resets got 50.

**Cause.** The fix for [scopes that merge into none](narrowed-role-covers-everything.md) took every emptied list for such a merge.

**Fix.** [A list that one run emptied](../bound-scopes.md) keeps its meaning. One that was emptied through several servers or restarts cannot be told from a merge, and still gives nothing.

**Test.** `NarrowedRuleTest.aRuleThatOneWriterWidenedUnderAnEarlierReleaseStaysSo`, and `norDoesOneWhoseRemovalMeetsAReplace` for the other side.
