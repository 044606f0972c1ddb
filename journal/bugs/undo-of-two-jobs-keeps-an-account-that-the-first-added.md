# The undo of two jobs kept an account that the first had added

**Found by** a model, trying to break the fixes to `undo` on real servers.

**How it showed.** One job added Eve and made her a manager, and a second replaced that value. Both were undone, the newer first. Eve stayed. No release has the bug.

**Cause.** The first undo put the value back, and `EntryUses` took that write for somebody else's use of Eve.

**Fix.** No undo's write counts as a use. Whoever first wrote the value is in the history too.

**Test.** `ReferenceUndoTest.anAddedEntryGoesThoughAnUndoOfSomeoneElseHasNamedItAgain`.
