# An entry could be added below a hidden one

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** A rule hid a unit, and a deeper rule opened a part of it. A subtree administrator whom the first did not admit added an account directly in the hidden unit, and got 68 for a hidden account's name.

**Cause.** The add tested its parent as a search tests its base, which may pass a hidden entry to reach an open one.

**Fix.** `WriteAccess.begin` requires that the caller can read the parent itself, and otherwise answers 32.

**Test.** `WriteEffectsTest.nothingIsAddedBelowAHiddenEntryThatLeadsToAnOpenOne`
