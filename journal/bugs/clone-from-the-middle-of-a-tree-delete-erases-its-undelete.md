# A clone from the middle of a tree delete erased its undelete

**Found by** a model, testing real servers after reading the code.

**How it showed.** A unit of 9,000 was deleted and undeleted. A clone of a disk from the middle of that delete then started, and 4,096 people were deleted again. A server that had simply been off did the same.

**Cause.** Each step of a large tree delete had a stamp of its own, and an undelete cancels only the stamps that it has seen.

**Fix.** A step [carries only the stamp of its request](../listing-a-tree.md).

**Test.** `TreeDeleteTest.anUndeleteCancelsTheStepsThatItHasNotSeen`.
