# Undelete made a loser of an entry that was none

**Found by** a model, trying to break the fix that keeps a conflict's loser a loser in the bin. That fix caused it, and no release has it.

**How it showed.** After a cut, three kinds of account came back with `CNF:` in their names and could not sign in, though nobody contested the name.

**Cause.** An entry that two sites had deleted was judged by the later delete, so its successor seemed a rival. `recover` took the backup's mark, though the conflict had been settled since. A delete marked an orphan whose only rival had another parent.

**Fix.** The earliest delete counts. The backup's mark counts only if the entry has been given no name since. A delete marks only an entry that has lost under its own parent.

**Test.** `SubtreeChoiceTest.norIsOneThatAnotherServerDeletedTooAfterItsSuccessorCame` and `norIsAnOrphanWhoseRivalHadAnotherParent`, and `DeletedCopiesTest.aCopyThatHadLostItsNameComesBackAsALoser`.
