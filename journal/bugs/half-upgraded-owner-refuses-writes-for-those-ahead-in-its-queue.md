# During an upgrade, the owner refused writes for those ahead in its queue

**Found by.** A model, testing real servers after reading a fix. No release had the bug.

**How it showed.** Three clients each sent ten increments that also replaced a title. While one server still ran 0.6.0, 20 of the 30 got unavailable (52).

**Cause.** The wait at the owner counted in any format. But a change of format 4 cannot say its date, so those ahead in the queue seemed newer.

**Fix.** The owner's writes are [dated](../one-date-for-a-write.md) only from format 5 on.

**Test.** `OvertakenWritesTest.beforeTheFifthFormatThoseAheadInTheOwnersQueueAreNotNewer`.
