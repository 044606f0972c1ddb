# A cut during a tree delete erased its undelete

**Found by** a model, testing real servers after reading the code.

**How it showed.** Two sites were cut apart during a tree delete of 20,000, and one undeleted them. After the heal all were deleted again.

**Cause.** The other site took the delete over, with steps whose stamps the undelete could not know.

**Fix.** Whichever server makes a step, it [carries only the stamp of the request](../listing-a-tree.md).

**Test.** `TreeDeleteTest.anUndeleteCancelsTheStepsThatItHasNotSeen`.
