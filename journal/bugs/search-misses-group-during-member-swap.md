# A search missed a group while its member was swapped

**Found by.** A model, testing LDAP answers on real servers.

**How it showed.** `(member=*)` now and then missed a group that always had a member.

**Cause.** The index was read before the swap, and the members' records after it.

**Fix.** A list, a filter and the entry that is sent are [read at one moment](../one-moment.md).

**Test.** `OneMomentTest.aSearchFindsAGroupThatAlwaysHasAMember`.
