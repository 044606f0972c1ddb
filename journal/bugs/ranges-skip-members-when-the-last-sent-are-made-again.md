# Ranges skipped members when the last ones sent were made again

**Found by** a tester, who tried to break [the order of a dynamic group's members](ranges-of-a-dynamic-group-skip-a-member.md) on real servers. Stored groups had the bug before, and that fix had brought it to dynamic ones.

**How it showed.** Between two ranges a job deleted the last 32 accounts that had been sent, added them again and put them back. The next range ended with result 0, and lacked 200 members whom nobody had touched.

A dynamic group's ranges also missed a stored name whose entry arrived between them.

**Cause.** A mark was a list of names, and the order is by ID. The same names now lay at the end, and took the mark along. The stored name moved the other way, from the end to the place of its entry's ID.

**Fix.** A mark notes which entry each of its names meant, and a name that means another is no mark. A dynamic group lists names without an entry first, so they only ever move backward.

**Tests.** `DynamicGroupsTest.rangesMissNobodyIfTheLastSentAreMadeAgain` and `norAStoredNameThatAnOlderEntryTakes`
