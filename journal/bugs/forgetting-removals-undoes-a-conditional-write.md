# Forgetting removals undid a conditional write

**Found by.** A model, in black-box testing of real servers.

**How it showed.** An attribute had 9,000 removed values. In a cut, one site swapped a value on a condition, and the other then changed another attribute. After the heal the swap was undone.

**Cause.** Both sites forgot the removals, each by restating the values at the same version. The conditional write took the first for a replace and kept its version, so the second won by its time.

**Fix.** Forgetting leaves a mark among the condensed removals. A conditional write to an attribute that has the mark, or enough removals to forget, gets a version above all that the attribute has. Its adds and deletes then merge by value, as those of a large set do. A roll call counts only while the attribute's last replace stays the same. A server of 0.6.0 keeps the mark, but neither writes nor heeds it.

**Test.** `ForgettingTest.aConditionalWriteOutlastsASecondServersForgetting`.
