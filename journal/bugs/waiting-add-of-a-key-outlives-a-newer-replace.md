# A waiting add of a key outlived a newer replace

**Found by.** A model, testing real servers after reading the code.

**How it showed.** An add of an SSH key waited in a pipeline. The help desk replaced all of that person's keys, and the old key then appeared.

**Cause.** A replace of keys, classes or members is stored as edits of the values that were there, so no stamp lay under the add.

**Fix.** From format 5 a change's provenance names the sets that it replaced, and `WriteDates` remembers their dates.

**Test.** `WaitingWriteTest.norAnAddToASetThatWasReplacedSince`.
