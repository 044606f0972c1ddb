# A read of a group showed half of a modify

**Found by.** A model, testing LDAP answers on real servers.

**How it showed.** While one modify swapped the only member, some reads showed both members and some showed none.

**Cause.** Each member's record was read at its own time.

**Fix.** A list, a filter and the entry that is sent are [read at one moment](../one-moment.md).

**Test.** `OneMomentTest.aListShowsNoHalfOfAModify` and `anEntryIsReadWithTheMembersThatItsRecordHad`.
