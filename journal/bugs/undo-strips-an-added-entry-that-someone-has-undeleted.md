# An undo stripped an added entry that someone had undeleted

**Found by** a model, trying to break the fixes to `undo` on real servers.

**How it showed.** A job added Eve. Someone else deleted and undeleted her. The undo kept her, removed every optional attribute, and exited 1 on every run.

**Cause.** `EntryPast` had one field for two things: whether the entry is to go, and whether the author added it. Another's delete cleared both, so the add's values were taken back as edits.

**Fix.** Who added an entry is kept apart. Such an entry keeps its values, as one that someone has changed does, and is listed as kept. The author's passwords are still voided.

**Test.** `AddedEntryUndoTest`.
