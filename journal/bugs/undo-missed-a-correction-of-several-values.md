# An undo brought back values that a correction had ended

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A job replaced two addresses by one. An administrator deleted that and added another in one modify. After the undo the account had all three.

**Cause.** Such a modify counted as a replace only if there would have been exactly one value without the job, and only if some event listed all values.

**Fix.** It counts whenever it swaps the only value. The entry's present values and its later events show whether there were others.

**Test.** `OthersChangesUndoTest.aCorrectionOfTheJobsOnlyValueEndsAllOldOnes`. The model's requests now include corrections.
