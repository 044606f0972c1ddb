# An undo removed definitions that values needed

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A job defined an attribute and used it. The undo removed the definition although an administrator had used it too. Without that use, a second run listed every account, and an undo of the undo restored none.

**Cause.** `cn=schema` was an entry like any other, and came first by its ID. The history then recorded the undo's own removals as secrets.

**Fix.** Definitions come back before all else, and go last. One that a live entry needs stays, and is listed. An undo's own write is no doubt, even if it was recorded as a secret.

**Test.** `DefinitionUndoTest`. The reference model no longer skips histories that define an attribute.
