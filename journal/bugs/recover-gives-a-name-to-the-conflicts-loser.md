# Recover gives a name to a conflict's loser

**Found by** a model, testing the operator's commands on real servers.

**How it showed.** A unit with eight name conflicts was deleted and recovered. Four names then signed in as the account that had lost them.

**Cause.** Each tombstone is undeleted under its unmarked name, in any order.

**Fix.** A delete marks each loser that it takes, and the losers of each name that it frees. So the tombstone says that it lost, also to an `undelete` by `entryUUID`, which had the same fault.
Release 0.4.0 left no such marks. For its tombstones `recover` goes by the backup's name, and `undelete` by the winner's tombstone. The [options](../undo.md#a-conflicts-loser) are in the journal.

**Cost.** A tree delete looks up the name of each entry. That was not timed. The mark is an operation of format 1.

**Test.** `SubtreeChoiceTest.aLoserThatComesBackAloneIsStillALoser`, `DeletedCopiesTest.aCopyThatHadLostItsNameComesBackAsALoser` and `RecoverLosersTest`.
