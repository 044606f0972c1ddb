# A damaged server refused every copy, long after a `reopen`

**Found by.** The simulator, in the seeds 450003033 and 91300977 of 0.8.0, and a tester on real servers.

**How it showed.** A server with a new token and a damaged summary copied the directory again and again, and said that each copy lacked changes. The known issues blamed a partition and a lost witness, which was a wrong guess.

**Cause.** The reopening's mark had been trimmed, and was only in the summary. So the disk looked as if the `reopen` had given it up, and any change that only it held, even an unanswered one, made it refuse the copy.

**Fix.** The repair leaves such changes out, under the rule for a journal that it cannot continue: the copy must hold all that the disk had shown, and the witnesses must be sound. With only this fix, both seeds pass on 0.8.0.

**Test.** `DamageHistoriesTest.aDiskThatLostTheMarkOfAnOldReopenWithItsSummaryIsRepaired`.
