# An edit was lost after many removals in another site

**Found by.** A model, testing LDAP answers on real servers.

**How it showed.** During a cut one site added a `mail` value and removed another. The other made 20,000 removals there. After the heal both edits were undone.

**Cause.** An attribute forgot the older half of its removals by count, which also ended every older edit.

**Fix.** It [forgets](../merging-by-value.md) only once every server has seen the removals and delivered its own earlier edits. At 262,144 it refuses new values until then.

**Test.** `MergingTest.editsHoldHoweverManyRemovalsTheyMissed` and `anAttributeThatCannotForgetTakesRemovalsButNoNewValues`.
