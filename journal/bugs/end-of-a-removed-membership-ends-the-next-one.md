# The end of a removed membership ends the next one

**Found** by a model that read the code for broken promises, and tried them on real servers. One site set an end while the other removed the member. She was added again with no end, and left at the old time.

**Cause.** A removal deleted only the ends that its server had seen, and nothing tied an end to one membership.

**Fix.** An add that begins a membership deletes the ends that it finds, and marks a break that voids those which are still on their way: see [the merge rule](../one-rule-for-ends.md).

**Test.** `MergedEndsTest.anEndFromBeyondACutSparesANewMembership`, and `MembershipModelTest`.
