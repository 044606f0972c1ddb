# An orphan could be moved out of hiding

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** A person from a unit with hidden phone numbers became an orphan. A subtree administrator whom the rule did not admit moved the entry, and everyone read the number.

**Cause.** Reads counted `cn=LostAndFound` as in every hiding scope, and the check of moves did not.

**Fix.** Both ask `ReadRule.hidingDepth`.

**Test.** `WriteEffectsTest.anOrphanIsNotMovedOutOfHiding`
