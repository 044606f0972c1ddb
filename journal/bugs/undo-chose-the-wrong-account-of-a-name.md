# An undo found nothing once the job's account was made anew

**Found by.** A model, testing real servers after reading the code.

**How it showed.** An administrator deleted a job's account and added a new one of that name. `history --by` and `undo --by` found no changes, and exited 0.

**Cause.** A DN meant the live entry, whoever else had had it.

**Fix.** A DN that several accounts have had since `--since` is refused, with their entryUUIDs.

**Test.** `AuthorUndoTest.aNameThatTwoAccountsHaveHadIsRefused`.
