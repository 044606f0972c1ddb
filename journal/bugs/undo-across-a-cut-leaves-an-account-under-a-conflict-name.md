# An undo across a cut leaves an account under a conflict name

**Found by** a model, trying to break other fixes on real servers.

**How it shows.** A job renames Ann, and adds an entry of her old name in another site during a cut. An undo in the cut renames her back, which loses to that add. An undo after the heal deletes the job's entry and exits 0, but she keeps the conflict's name.

**Cause.** `Subject.move` compares her former name with the one that she was given, and not with the one that the conflict has left her.

**Fix.** An entry that a conflict has displaced does not have its name, so it is renamed once that is free. See [the rule of an undo](../undo-by-one-rule.md).

**Test.** `UniqueUndoTest.aNameThatWasLostToTheJobsAddAcrossACutComesBack`.
