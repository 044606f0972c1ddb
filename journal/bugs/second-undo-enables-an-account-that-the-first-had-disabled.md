# A second undo left an account enabled that the first had disabled

**Found by** a model, in black-box testing of real servers.

**How it showed.** A job enabled an account by a delete and add of `userAccountControl`, and was undone. A second job enabled it too. Its undo, from the same `--since`, exited 0, and the account signed in. An undo of the first undo did nothing.

**Cause.** An undo replays events by their stamps. The first undo's write only passed the low versions of the conditional edits, so it sorted before the change that it had taken back, which then seemed to stand.

**Fix.** `ReplayOrder` puts an undo's write directly behind the last earlier change that it takes back in the same attribute, or for the same member. Ordering it by its time would also put it behind the unseen writes that beat it.

**Test.** `SuccessiveUndoTest`.
