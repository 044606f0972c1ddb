# An undo deletes an account that gets a Unix group while it runs

**Found by** a model, trying the fix for [the same race with `member`](undo-deletes-an-account-that-joins-a-group-while-it-runs.md) on real servers.

**How it shows.** An administrator adds a job's account to a `memberUid` just as the undo deletes it. In one run, 1 of 29 such accounts went to the recycle bin. A `manager` can lose the same race.

**Cause.** Those values are stored in other entries, so the deleted entry shows no change. They can come between the undo's search for them and its delete.

| Option | Why not |
|---|---|
| Look again after the delete, and undelete | The account is gone for a moment, and no search finds a `manager` whose entry is deleted. |
| Have the delete repeat the search, and check the journal's tail for such values | Exact, but only the history says whose write a value is, and a write cannot read that. |

**Fix.** After its deletes the undo catches up, reads the history again, and undeletes what has been named meanwhile. See [the rule of an undo](../undo-by-one-rule.md).

**Test.** `AddedEntryUndoTest.itComesBackIfItGetsAPosixGroupJustBeforeItsDelete`.
