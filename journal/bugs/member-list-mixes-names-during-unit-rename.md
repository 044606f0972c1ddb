# A member list mixed two names of a unit

**Found by.** A model, testing LDAP answers on real servers.

**How it showed.** While a unit was renamed, one list had members under both of its names.

**Cause.** Each member was named from the tree of its own time.

**Fix.** A list, a filter and the entry that is sent are [read at one moment](../one-moment.md).

**Test.** `OneMomentTest.aListMixesNoNames`.
