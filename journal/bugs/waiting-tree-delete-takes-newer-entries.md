# A waiting tree delete took newer entries

**Found by** a model, by recording clients of real servers under faults.

**How it showed.** A tree delete waited for seconds in a pipeline, and then deleted accounts that had been moved in meanwhile.

**Cause.** Only the top's name was compared with the write's date. That was [on purpose](busy-host-refuses-plain-writes.md), so that adds during a long listing would not refuse it.

**Fix.** An entry that came before the work began counts as a newer write. One that comes afterwards still does not.

**Test.** `OvertakenWritesTest.anAddThatCameWhileATreeDeleteWaitedToBeginOvertakesIt`. Its neighbour now makes its add once the delete has begun.
