# An undo missed a change of case in a deleted entry's name

**Found by** a model, in black-box testing of real servers.

**How it showed.** A job renamed `uid=ann` to `uid=ANN` and deleted it. It came back as `uid=ANN`.

**Cause.** An undelete keeps the tombstone's spelling of an equal name.

**Fix.** The undo renames the entry after such an undelete.

**Test.** `MeaningUndoTest.aDeletedEntryGetsTheOldSpellingOfItsName`
