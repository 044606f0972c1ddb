# A later undo brought back what an earlier one had undone

**Found by** a model, which read a fix and tried to break it on real servers.

**How it showed.** A job's conditional writes were undone. The undo of its next run put back the values of the first.

**Cause.** The first undo was backdated to the low versions of the conditional edits, so its event was replayed before the one that it undid.

**Fix.** Events from before `--since` count only after the last undo among them.

**Test.** `MeaningUndoTest.whatAnEarlierUndoTookBackStaysOut`.
