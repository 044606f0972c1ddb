# `undo` took minutes over accounts that one role lists

**Found by** a model, trying to break the fixes to `undo` on real servers.

**How it showed.** A job added 8,000 accounts, and listed them in one entry's `roleOccupant`. Its undo was still going after three minutes. No release has the bug.

**Cause.** To see whether someone else had named an account, `EntryUses` matched and decoded that whole list again for each one.

**Fix.** A list that is known is neither matched nor decoded. Its history is read again only when its record has a later USN.

A `memberUid` keeps its own rule, by the value's version. By the USN, each write of a busy group would have its whole history read again. And the version of a value in a record is known only by decoding that record.

**Test.** The lookup and its test have gone since: [the rule of an undo](../undo-by-one-rule.md) finds all uses in one pass over the history. We ran the steps above on real servers. Under load on four cores it took over a minute before the fix, and 25 s after.
