# A second undo dropped the members that the first had put back

**Found by** a model, in black-box testing of real servers.

**How it showed.** A job removed a member under an assertion, and was undone. A second job removed her too. Its undo, from the same `--since`, exited 0 and left her out. So it was with DN values, keys and bars.

**Cause.** An undo replays events by their stamps. The first undo's write only passed the low versions of the conditional edits, so it sorted before the change that it had taken back, which then seemed to stand.

**Fix.** `ReplayOrder` puts an undo's write directly behind the last earlier change that it takes back in the same attribute, or for the same member. Ordering it by its time would also put it behind the unseen writes that beat it.

**Test.** `SuccessiveUndoTest`.
