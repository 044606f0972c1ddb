# A search missed a match through text members or nested groups

**Found by.** A model, reading the journal.

**How it showed.** With a swap between the tests of two terms, a filter on `memberUid` or with the in-chain rule missed an entry that matched throughout. It was not seen on real servers.

**Cause.** Texts and the groups above a group were read at their own times. A short plan also overlooked that removing a text takes its index key at once.

**Fix.** A list, a filter and the entry that is sent are [read at one moment](../one-moment.md). A short plan adds every entry that lost a key meanwhile.

**Test.** `OneMomentTest.aSearchFindsAGroupThatSwapsTexts` and `aSearchFindsAMemberOfAGroupThatMovesBetweenOthers`. No test forces a change into the middle of a plan.
