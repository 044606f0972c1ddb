# Recover opens a conflict's loser

**Found by** a model, testing the operator's commands on real servers.

**How it showed.** A loser that was added again from a backup could sign in under its marked name.

**Cause.** The add stores the mark as a part of an ordinary name.

**Fix.** The add of a copy takes the plain name, as an import does, and marks it in the same change. Two such adds still merge into one loser.

**Test.** `CopyIdentityTest.copiesOfAConflictsLoserAreALoserAndLeaveItsNameAlone` and `RecoverLosersTest`.
