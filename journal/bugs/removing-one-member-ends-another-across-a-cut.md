# Removing one member ended another across a cut

**Found by** a model, trying to break the fix for [waiting values](../waiting-values.md) on real servers. That fix had brought the bug in.

**How it showed.** One site renamed rob to robert. The other added rob to a group, and removed a waiting `uid=robert`. At the heal he lost the membership.

**Cause.** Both edits were later than the rename, which was taken to mean that they named one entry. Their server had not seen it.

**Fix.** Such a removal never ends an add from its own run: had that server seen one value, it would have removed both forms itself. The case of two servers that both lack the rename was [fixed later](three-servers-race-a-rename-and-lose-a-member.md).

**Test.** `WaitingValuesTest.whatOneServerWroteAsTwoValuesStaysTwoThoughAnotherHadRenamedTheEntry`. `NamesModel` had copied the rule, and now has this condition too.
