# A leaver stays in a dynamic group for clients that cache

**Found** by a model that read the code for broken promises, and tried them on real servers. SSSD kept a nurse who had left, since the group's `modifyTimestamp` had not moved.

**Cause.** A dynamic group was dated only by its own changes, though its members come from other entries.

**Fix.** A search shows such a group with [the date of the server's last change](../bound-urls.md#dates).

**Test.** `DynamicGroupsTest.itsDatesMoveWithItsMembers`.
