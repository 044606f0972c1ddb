# An undo put back the loser of an earlier merge

**Found by** a model, which read a fix and tried to break it on real servers.

**How it showed.** A permanent lock had beaten a later lift across a cut. A job then unlocked the account, and its undo left it unlocked.

**Cause.** Events from before `--since` were replayed in the order of their stamps, but a lift or a conditional edit has a lower version than its change.

**Fix.** An earlier event is left out if it had not seen the write of what the author found. The history lacks the versions of edits, so that also leaves out a rival that would have won, and that had not reached the author's server.

**Test.** `MeaningUndoTest.aLockThatHadBeatenALaterLiftReturns`.
