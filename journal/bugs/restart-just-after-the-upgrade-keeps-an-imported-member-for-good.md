# A restart just after the upgrade keeps an imported member for good

**Found** by a model that read the fix for [imported ends](imported-membership-never-ends.md), and tried it on real servers. All servers lost power seconds after their upgrade from 0.6.0, and an imported end never took effect.

**Cause.** A server that started on format 5 took that as proof that the groups with imported ends had got their class. That work first runs 10 to 30 s after a start, and nothing stored that it was owed.

**Fix.** Every run of a server does it once, like the other chores that mend what an earlier release stored. That costs one indexed search for the groups, in the background, which reads none of their members.

**Test.** `ImportedEndsTest.soDoThoseOfAnEarlierReleaseAfterARename`.
