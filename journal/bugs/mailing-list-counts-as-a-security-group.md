# A mailing list counted as a security group

**Found by** a model, by comparing real servers with Samba.

**How it showed.** A member of a distribution group had that group, and the security group above it, in `tokenGroups`. A filter for security groups found a new list.

**Cause.** The views never read `groupType`.

**Fix.** `GroupType` reads it once, for `tokenGroups` and `sAMAccountType`. A chain of groups ends at a list.

**It came back** for an imported group, which stores a `sAMAccountType`. That value won, so a group that was made a list was still found as a security group. A stored `groupType` now decides.

**Tests.** `DomainEntriesTest.aMailingListGivesNoTokenGroup` and `aStoredAccountTypeFollowsTheGroupsType`.
