# A rename made a late member an administrator

**Found by** a model, testing sign-in and access on real servers.

**How it showed.** A subtree administrator added the entry that a dangling value of the administrators' group named, and renamed its unit. The entry then held the role.

**Cause.** The rename rewrote the value as a reference, and every reference gives the role.

**Fix.** At format 3 a rename [edits no value](../bound-names.md), so this one stays text. Only an administrator can rename a unit with such an entry in it.

**Test.** `WriteEffectsTest.aRenameGivesNoRoleToAMemberThatWasWrittenBeforeItsEntry`
