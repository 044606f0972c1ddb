# Removing one member ended another across a cut

**Found by** a model, trying to break the fix for [waiting values](../waiting-values.md) on real servers. That fix had brought the bug in.

**How it showed.** One site renamed rob to robert. The other added rob to a group, and removed a waiting `uid=robert`. At the heal he lost the membership.

**Cause.** Both edits were later than the rename, which was taken to mean that they named one entry. Their server had not seen it.

**Fix.** Such a removal never ends an add from its own run: had that server seen one value, it would have removed both forms itself. If two servers that both lack the rename make the two edits, he still loses it. A stamp does not say what its server had seen, and keeping him would undo the removal where the adder did know of the rename.

**Test.** `WaitingValuesTest.whatOneServerWroteAsTwoValuesStaysTwoThoughAnotherHadRenamedTheEntry`. `NamesModel` had copied the rule, and now has this condition too.
