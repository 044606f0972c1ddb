# An undelete of the administrators' group promotes others

**Found by** a model that read the manual and the code, and showed it on real servers.

While that group lay in the recycle bin, an inner group's owner added herself, and the help desk set a member's password. After the undelete both were administrators.

**Cause.** `Configuration.privileged` followed only live groups. The reference model had the same rule.

**Fix.** It follows deleted groups and access rules too, for as long as they can be undeleted. So does the check of groups that give a right to read, or a milder policy.
The other option was to have the undelete name what had changed meanwhile, but it cannot tell a rightful reset from a takeover.
The cost is that the help desk cannot reset a former holder of a role for half of `tombstone-lifetime`, if the role ended by a delete. This fix missed [subtrees](subtree-is-open-while-a-roles-group-is-in-the-bin.md), [deleted read rules](owner-joins-the-readers-while-a-read-rule-is-in-the-bin.md) and separate token entries.

**Test.** `UndeleteTest.whatCanComeBackKeepsItsProtection`. The reference model leaves such an entry's protection open, since it does not know how long a delete can be undone.
