# An undo leaves an account deleted that had taken another's `uid`

**Found by** a model, trying to break other fixes on real servers.

**How it shows.** A rule makes `uid` unique. A job renames Bob away, renames Ann to `bob`, and deletes her. The undo gives Bob his name back, and then cannot undelete Ann.

**Cause.** She is undeleted under her old name, but with the `uid` of her tombstone.

**Fix.** An entry gets its name and its unique values in the change that undeletes it. See [the rule of an undo](../undo-by-one-rule.md).

**Test.** `UniqueUndoTest.anAccountThatHadTakenAnothersUidComesBackWithItsOwn`.
