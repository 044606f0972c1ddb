# An undo deleted an entry that others had made a manager or an owner

**Found by** a model, in black-box testing of real servers.

**How it showed.** A job added an account, and an administrator made it someone's `manager`. The undo deleted the account, the value vanished, and the exit code was 0.

**Cause.** Only the history of the value's holder has that change. The undo looked at such histories for `memberUid` alone.

**Fix.** Before a delete, `EntryUses` searches the indexes of all attributes that hold DNs, and reads the history of each holder. A dry run over 4,000 added entries that each have a manager took 3.2 s, against 1.0 s without it, in the unit tests' fixture on a busy machine. No search finds a value that the author has since removed, or whose holder it has deleted. So if the author has added anything, the undo first reads the history of each such holder. That also goes for `memberUid`.

**Test.** `ReferenceUndoTest.anAddedEntryStaysIfSomeoneElseHasNamedIt` and the four after it.
