# The undo of two jobs leaves out a key

**Found by** a model, trying to break other fixes on real servers.

**How it shows.** A job deletes a key, and a later one replaces the keys. Both are undone, the newer first. The deleted key stays out, and the undo lists the replace as kept.

**Cause.** `EntryPast` takes a change that another undo has taken back for someone's later word. That was so for other attributes already. It has held for keys since [none comes back past a replace](undo-puts-back-a-key-that-a-later-replace-had-ruled-out.md).

**Fix.** A change that one undo has made void stays void for the next. See [the rule of an undo](../undo-by-one-rule.md).

**Test.** `SuccessiveUndoTest.aReplaceThatHasBeenUndoneKeepsNoKeyOut`.
