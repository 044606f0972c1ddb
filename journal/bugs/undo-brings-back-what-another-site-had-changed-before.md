# An undo brought back what another site had changed before the job

**Found by** a model, in black-box testing of real servers.

**How it showed.** In a cut, an administrator removed a member and changed a pager. A job in the other site later wrote both too. Its undo brought back the member and the oldest pager.

**Cause.** The undo read events only from `--since` on, and took what the job's server had shown for the earlier state.

**Fix.** It also replays the earlier events of the attributes that the author wrote, back to the last gap. After an undelete or a server's own change it trusts the author's server again. Each entry costs one more query, over the whole retention. That was not timed.

**Test.** `MeaningUndoTest.earlierWritesThatTheJobHadNotSeenStay`
