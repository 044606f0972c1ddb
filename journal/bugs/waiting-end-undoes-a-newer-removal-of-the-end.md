# A waiting end undoes a newer removal of the end

**Found by** a model, testing real servers with no fault.

**How it shows.** A new end of a membership waits in a pipeline. Another client meanwhile deletes that member's end. The older write is made, so the membership will end.

**Cause.** The [check of dates](../one-date-for-a-write.md) compares an edit with changes of the same value, and two ends of one member are different values.

**Open.** No fix was tried. It would have to compare ends by their member.

**Test.** The script of this name in `known-issues/writes/`.
