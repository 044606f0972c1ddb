# An undo gave a renamed account its old uid too

**Found by** a model, in black-box testing of real servers.

**How it showed.** A job renamed an account, and an administrator renamed it again. After the undo it had the first uid beside the last.

**Cause.** The later rename overruled the job's name, but not its removal of the old naming value.

**Fix.** A rename that deletes the author's naming value also gives up the one from before the author.

**Test.** `MeaningUndoTest.aLaterRenameGivesUpTheNameFromBeforeTheJob`
