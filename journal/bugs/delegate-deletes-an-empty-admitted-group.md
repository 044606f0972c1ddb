# A delegate deleted an empty group that a read rule admitted

**Found by** a model, testing real servers after reading the code.

**How it showed.** Once the group's last membership had ended, a subtree administrator could delete it, which took it out of the rule.

**Cause.** The guard told a group from an account by whether it showed a member.

**Fix.** It holds for every group, and for anything else that is no account.

**Test.** `SignInWritesTest.anAdmittedGroupCannotBeDeletedOnceItIsEmpty`
