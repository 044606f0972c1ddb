# An undo kept a job's copy of an account whose group had been saved

**Found by** a model, trying to break the fixes to `undo` on real servers.

**How it showed.** A job deleted Ann and added an entry of her name. Someone then replaced the `memberUid` list that had long had her. The undo kept the job's entry, and left Ann deleted. No release has the bug.

**Cause.** `EntryUses` took every value of a replace for a use of its account.

**Fix.** A `memberUid` is a use only if the write added it, as with `member`. A `manager` that is written again still counts, since it names one entry and no namesake.

**Test.** `AddedEntryUndoTest.aMemberUidThatAReplaceHasOnlyKeptIsNoUse`.
