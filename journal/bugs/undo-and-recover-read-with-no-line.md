# `undo` and `recover` read audited attributes, and left no line

**Found by** a model, reading the code. No release had it.

**How it showed.** A dry run of `recover` says whether an entry's values equal those of a copy, and one of `undo` names attributes and values that stand in the way. The audit log had only the command.

**Cause.** Their routes had no `ReadTrail`.

**Fix.** [Each attribute that they weigh counts as tested](../audited-reads.md#memberships-and-the-rescues).

**Test.** `PersonsTest.undoAndRecoverLeaveALineForWhatTheyRead`.
