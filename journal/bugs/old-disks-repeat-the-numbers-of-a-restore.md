# Old disks could repeat the numbers of a restore that was given up

**Found by** a model, in reading the code.

**Cause.** A whole restore moves its window of pools to a random place. The old disks know nothing of that window, and reach it sooner or later.

**Fix.** `reopen` [skips the pools in its host's note](../reopened-histories.md#numbers).

**Test.** `DismissalHistoriesTest.aReopenSkipsThePoolsThatItsHostHasNoted`.
