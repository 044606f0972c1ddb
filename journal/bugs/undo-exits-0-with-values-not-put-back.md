# An undo exited 0 with values not put back

**Found by:** a model, testing real servers after reading the code.

**How it showed:** a job replaced a description of 1.2 MB, whose old value the history does not keep. `undo` exited 0 with nothing on standard error, and the job's text stayed.

**Cause:** what could not go back was in the same list as others' changes, which are kept on purpose.

**Fix:** old values that the history lacks, that the schema refuses, or that a unique rule has given to another entry are problems. They go to standard error, and the command exits 1.

**Test:** `UniqueUndoTest.aUniqueValueThatSomeoneHasTakenHoldsUpNothingElse`.
