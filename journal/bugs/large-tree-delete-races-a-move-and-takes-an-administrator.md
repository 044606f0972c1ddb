# A large tree delete raced a move, and took an administrator

**Found by** a model, testing real servers after reading the code.

**How it showed.** With no fault, an administrator was moved into a unit of 5,000 while it was deleted, and was deleted by someone who had no right to.

**Cause.** The steps took whatever was below the top, unchecked.

**Fix.** The steps take only [the entries that were checked](../listing-a-tree.md).

**Test.** `TreeDeleteTest.movesThatItHadNotSeenChangeNothingOfWhatItDeletes` and `itWaitsOnceForTheWritesBeforeItAndRefusesLaterOnes`.
