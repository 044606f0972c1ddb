# A subtree is open while a role's group is in the recycle bin

**Found by** a tester, on real servers.

While the administrators' group was deleted, a subtree administrator could rename the unit that held one of its members.

**Cause.** `Configuration.anyPrivilegedBelow` searched for the members of live rules through live groups. The reference model leaves protection through a deleted group undecided, so it could not notice.

**Fix.** It judges each entry of the subtree as `privileged` does, and visits each group once. No index leads from a rule down through a deleted group, and the other option, to read the whole recycle bin, costs time even for a small unit.
The cost is that a rename by someone who is no administrator reads the whole subtree. That was not measured.

**Test.** `UndeleteTest.soDoesTheSubtreeOfItsMember`.
