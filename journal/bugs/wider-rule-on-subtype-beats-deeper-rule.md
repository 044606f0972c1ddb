# A wider rule on a subtype beat a deeper rule

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** One rule opened `cn` in a large unit, and another kept `name` in a unit below it. Anonymous callers read the protected `cn`.

**Cause.** The first type with any ruling decided, however shallow its scope.

**Fix.** The deepest scope decides among a type and its supertypes. The type itself only breaks a tie.

**Test.** `WriteEffectsTest.aDeeperRuleOnASupertypeBeatsAWiderOneOnTheType`
