# Recover gave a waiting member's place to a namesake

**Found by** a model, testing the operator's commands on real servers.

**How it showed.** A group listed someone before she existed, and was backed up. She was added and renamed. Recovering the unchanged group dropped her, and the next holder of her first name became a member.

**Cause.** A value that named no entry was sent and compared as text, under the backup's names.

**Fix.** The command binds such a value in the backup, as a write would have. The server follows that to today's name, or to the first entry to take it. That entry keeps a membership that it has, and gains none.

**Test.** `RecoverValuesTest.aValueThatWaitedForItsEntryStaysWithTheFirstToTakeTheName`
