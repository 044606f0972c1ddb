# A waiting end undid a newer removal of the end

**Found by** a model, testing real servers with no fault.

**How it showed.** A new end of a membership waited in a pipeline. Another client meanwhile deleted that member's end. The older write was made, so the membership would end.

**Cause.** The [check of dates](../one-date-for-a-write.md) compared an edit with changes of the same value, and two ends of one member are different values.

**Fix.** For that check, all ends of one member are one value. A replace or a delete of the whole attribute counts against every end, as it does for members.

Stamps could not tell once the removal had been condensed into a hash. The [table of rival writes](../one-order-of-writes.md#late-writes) can.

**Test.** `OvertakenWritesTest.aNewerRemovalOfItsMembersEndOvertakesAnEnd`, the two tests after it, and `theRemovalOfAnEndOvertakesANewEndThoughItIsCondensedSince`.
