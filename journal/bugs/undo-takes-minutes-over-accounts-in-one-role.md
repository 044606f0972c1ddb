# `undo` took minutes over accounts that one role lists

**Found by** a model, trying to break the fixes to `undo` on real servers.

**How it showed.** A job added 8,000 accounts, and listed them in one entry's `roleOccupant`. Its undo was still going after three minutes. No release has the bug.

**Cause.** To see whether someone else had named an account, `EntryUses` matched and decoded that whole list again for each one.

**Fix.** A list that is known is neither matched nor decoded. Its history is read again only when its record has a later USN.

**Test.** No test forces it, since the fault is one of time. We ran the steps above on real servers. Under load on four cores it took over a minute before the fix, and 25 s after.
