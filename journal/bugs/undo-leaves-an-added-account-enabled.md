# An undo left an added account enabled

**Found by** a model, trying to break the fixes to `undo` on real servers.

**How it showed.** A job added Eve. An administrator gave her an address and disabled her. The job overwrote the address and enabled her. The undo exited 0 and took back neither. In 0.6.0 that did not happen if someone had undeleted her.

**Cause.** The undo took back nothing but passwords in an entry that the author had added.

**Fix.** The author's changes belong to the add only until someone else writes the entry itself. From there on it is treated as an entry that is older than `--since`. A rule for each attribute was rejected, since a member could then return without its end.

**Since.** By [the rule of an undo](../undo-by-one-rule.md), only the add itself stays, with the name that it gave.

**Test.** `AddedEntryUndoTest.allThatTheJobWroteAfterItsAddIsTakenBack`.
