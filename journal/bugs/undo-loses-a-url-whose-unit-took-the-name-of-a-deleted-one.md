# An undo loses a URL whose unit took the name of a deleted one

**Found by** a model, trying to break the fixes to `undo` on real servers.

**How it shows.** Someone deletes a group's URL for `ou=icu`, deletes that unit, and gives `ou=ward` its name. A job then deletes the URL for the renamed unit. Its undo exits 0, and the URL stays out.

**Cause.** `Meanings.of` compares URLs as they show now. The two have become one value, so the earlier delete counts as a word on the job's URL that the job had not seen.

**Fix.** URLs are compared by the entries that their names stand for. See [the rule of an undo](../undo-by-one-rule.md).

**Test.** `ReferenceUndoTest.aUrlReturnsThoughItShowsAsOneThatSomeoneHadDeleted`.
