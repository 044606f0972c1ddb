# A conditional write of a URL, a timed member or the configuration beat an unseen plain one

**Found by** a model, reading the code.

**How it showed.** A site that was cut off replaced a `memberURL`. The other side replaced it on a condition, without having seen that, and its value stood after the heal. Members of a group with timed members went the same way, and so did DN values under `cn=config`.

**Cause.** What those values mean depends on their versions as times, so a conditional write had to give them the clock's.

**Fix.** A [stepped stamp](../one-order-of-writes.md#steps) keeps the clock's version, and has its place beside that.

**Test.** `ConditionalEditsTest.aUrl`, `aMemberOfAGroupWithTimedMembers` and `aNameUnderTheConfiguration`.
