# The undos of two jobs wait for each other

**Found by** a model, trying to break the rebuilt undo.

**How it shows.** One job swaps the names of Ann and Bob, and the next those of Bob and Dee. If the older job is undone first, every later run of either undo exits 1 with "another entry has this name". 0.7.0 undid the second job, and never the first.

**Cause.** Once both jobs are void, the three entries form one ring. Each undo planned only the entries that its own author had changed, so neither saw the whole ring.

**Fix.** If a step is blocked, the undo also takes up the entries in its way that an earlier undo bore on, and so on from those. Taking up all that earlier undos left would have been shorter, but then an unrelated undo would list their problems for ever.

**Test.** `SuccessiveUndoTest.namesThatTwoJobsPassedOnGoBackTogether`, and the two tests after it.
