# A waiting end undid a newer removal of the end

**Found by** a model, testing real servers with no fault.

**How it showed.** A new end of a membership waited in a pipeline. Another client meanwhile deleted that member's end. The older write was made, so the membership would end.

**Cause.** The [check of dates](../one-date-for-a-write.md) compared an edit with changes of the same value, and two ends of one member are different values.

**Fix.** For that check, all ends of one member are one value. A replace or a delete of the whole attribute counts against every end, as it does for members.

**Left.** Once an entry has 4 kB of removed values, its next write condenses them into hashes, which do not say whose end each was. The removal of a single end is then missed. Counting every condensed removal would refuse a pipeline that adds a shift's members while the last shift's ends come, since the server's notices of those are removals too.

**Test.** `OvertakenWritesTest.aNewerRemovalOfItsMembersEndOvertakesAnEnd`, and the two tests after it.
