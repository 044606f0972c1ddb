# Audited reads that leave no line

**Found by** a model that read the manual and the code, and showed it on real servers.

These left none: a filter from above a rule on whole entries, an entry that left a feed, a person's groups on the help desk's page, a search there that found nobody, and an audited attribute in an entry's own name.

**Cause.** The trail heard only of entries that were sent or examined. The rule on whole entries was narrowed on purpose, to spare lines, and a size limit then let anyone read a number digit by digit.

**Fix.** Each tells the trail what it asks, whatever it finds. A rule on whole entries now costs a line for every search from above its scope, and for every delete that a feed sends.

**Test.** Three tests of `AuditedReadsTest`, and `DeskHistoryTest.thePageLeavesALineForGroupsAndForASearchThatFindsNobody`.
