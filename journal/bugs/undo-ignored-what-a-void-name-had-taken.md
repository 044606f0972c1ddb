# An undo ignored what a void name had done to others

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A job added an account that a group and a `manager` were waiting for, and the undo erased both values with it. A job renamed an account to such a name, and it kept the group after the undo. In a partition a job took two names from an administrator's accounts, and those kept their conflict names. Each undo exited 0.

**Cause.** The undo looked only at entries that the author had written.

**Fix.** `TakenNames` finds both kinds. An entry that lost its name only to a void change gets it back. Values that a void name has bound are listed with exit 1, and an added entry that has some is not deleted.

**Test.** `TakenNameUndoTest`. The reference model no longer excuses waiting values after an undo.
