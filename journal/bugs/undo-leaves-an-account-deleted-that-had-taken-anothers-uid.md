# An undo leaves an account deleted that had taken another's `uid`

**Found by** a model, trying to break other fixes on real servers.

**How it shows.** A rule makes `uid` unique. A job renames Bob away, renames Ann to `bob`, and deletes her. The undo gives Bob his name back, and then cannot undelete Ann.

**Cause.** She is undeleted under her old name, but with the `uid` of her tombstone.

**Open.** The undelete would have to drop that value in the same change, as [`recover`'s](recover-leaves-an-account-deleted-for-a-value-that-the-backup-lacks.md) would. Undeleting her before Bob's rename fails whenever she needs a name that such a rename frees. Neither was built.

**Test.** The script `undo-leaves-an-account-deleted-that-had-taken-anothers-uid`, which is expected to fail.
