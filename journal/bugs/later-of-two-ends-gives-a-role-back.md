# The later of two ends gives a role back

**Found** by a model that read the code for broken promises, and tried them on real servers. Two sites each set an end for an administrator. The earlier one came during the cut, and after the heal she had the role until the later one.

**Cause.** The server deleted the earlier end with the member, and the other site's end added the member again.

**Fix.** An end stays stored until every server has seen it, and only a client that has seen it can lift it: see [the merge rule](../one-rule-for-ends.md).

**Test.** `MergedEndsTest.theEarlierOfTwoEndsCountsAfterItHasCome`.
