# A `reopen` shut out a sound server, with its writes

**Found by.** A tester, on real servers of 0.8.0.

**How it showed.** A server that held the only copy of saved writes returned after a `reopen`, and stayed closed. It had been told of its removal before `readmit`, or had no token source.

**Cause.** The fence took every suspect for a disk that has gone back. And a server that heard of its removal, or of a restore, marked its disk as replaced, though it had lost nothing.

**Fix.** The fence asks what the gate asks: whether the disk may be whole. News of a removal or a restore leaves it so.

**Test.** In `GoingBackTest`, `aRemovedServerBringsItsWritesBackOnceItIsReadmitted` and `soDoesOneThatWasAwayAndCannotRuleOutARevert`.
