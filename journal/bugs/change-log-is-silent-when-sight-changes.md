# A reader's copy of the change log went wrong in silence

**Found by.** A model, reading the code.

**How it showed.** A move hid or uncovered an attribute, the reader gained or lost the role `administrator`, or a group that admitted it was deleted. It read on with success, and its copy differed from its own search.

**Cause.** Only two of the ways in which a caller's sight can change stopped it.

**Fix.** Every change of what the rules rest on stops those whom it may concern, and so does a move that changes what the caller sees: see [the design](../stopping-a-reader.md).

**Test.** `ChangeLogRightsTest.aCopyIsExactOrIsToldToStartAgain`, which failed on each of its seeds.
