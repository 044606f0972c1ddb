# A conditional write missed a plain one, or left a second value

**How it showed.** An increment overwrote a saved replace from another server. Two clients of two servers both passed an assertion on `uSNChanged`. A deposed owner's delete-and-add left two values in a counter.

**Cause.** The owner checked a condition against what it happened to hold, and the result then merged like any plain write.

**Fix.** [Plain writes get a place among the conditional ones](../ordering-plain-writes.md).

**Tests.** `CountersTest`, `OwnerHistoriesTest.theOwnerHasEveryPlainWriteThatWasSavedBefore`, and `ConditionalWriteTest.itFailsIfTheOwnerHasAChangeThatWasNotJudged`.
