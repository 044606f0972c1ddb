# A rename changed a group's members after the clocks were put back

**Found by** a model, testing real servers under wrong clocks. 0.4.0 did not have the bug.

**How it showed.** All clocks were a minute ahead, and were then put right. A member who was renamed to a name that the group had just lost was no member any more. And a unit's rename gave a value that named no entry to someone who had left that unit earlier.

**Cause.** Both compared the versions of unrelated writes, and a rename's version need not pass those.

**Fix.** Whether an edit knew of a rename is told by [their run and its USNs](three-servers-race-a-rename-and-lose-a-member.md). The rename or undelete of an entry that has, or has had, children passes every version at which its server has seen a name given up.

**Weighed, and not built.** Passing only the versions within the subtree needs a key under each ancestor for every delete. Passing all versions with every rename would limit renames to one a millisecond. The version is kept apart from those that the write overwrites, or a short freeze would refuse it for any delete elsewhere.

**Test.** `WaitingValuesTest.aRenameAfterTheClocksArePutBackKeepsAMember` and `norDoesItGiveAValueToOneWhoHadLeftTheUnit`.

**Cost.** One more index write for each name that is given up. After a delete or rename under a fast clock, units' renames have versions as far ahead.
