# `recover` made a newcomer an administrator

**Found by** a model, testing real servers after reading the code.

**How it showed.** A group still listed a leaver whose name a newcomer had got. After a backup, the group was given the role `administrator`, which rightly gave her nothing. When its members were recovered, she had the role.

**Cause.** The backup's reader marked values that are older than their entries only in groups that gave a right in the backup. It wrote all others again, which bound them.

**Fix.** It marks them in every group, and the server stores them unbound again: see [bound values](../bound-values.md).

**Test.** `UndoTest.aGroupWithoutRightsGetsItsOlderValuesBackUnbound`, `BoundValuesTest.aCopyWritesValuesUnboundAndTheyFollowTheirEntry`
