# A repeated add in a cut makes an ended membership last

**Found** by a model that read the merge rule for ends, and tried it on real servers. One site gave an administrator's membership an end. After that time, a job in the other site repeated her add. After the heal she was an administrator for good.

**Cause.** An end does not count against a membership that began after it. The rule took the last add's stamp for that beginning, but a repeated add needs a new stamp too, to beat an earlier removal.

**Fix.** From format 5 on, a repeated add carries the time of the add that it repeats, and the rule goes by that. [The design](../one-rule-for-ends.md#a-repeated-add) has the options and the cost.

**Test.** `MergedEndsTest.anEndOutlivesAddsThatAreRepeatedAfterItsTime`, and `MembershipModelTest`, whose model had the same mistake.
