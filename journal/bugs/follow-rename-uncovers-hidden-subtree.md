# A rename by follow uncovered a hidden unit

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** A unit that a read rule hid was renamed on the old server. `follow` copied the rename, and every account read the entries.

**Cause.** Copied writes came in by a door that skipped the check of renames.

**Fix.** They pass the [same guard](../checking-effects.md) as a client's write, so the rename waits for the rule.

**Test.** `WriteEffectsTest.aCopiedRenameWaitsForTheRuleToo`
