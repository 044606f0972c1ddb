# An undeleted group lacked the members that it had listed before they existed

**Found by.** A model, by checking the record of clients' requests and LDAP answers on unchanged 0.4.0 servers.

**How it showed.** A unit was loaded group first, deleted, and undeleted. The group was empty.

**Cause.** The members were text. Their deletes converted only the texts of live groups, and ended the rest.

**Fix.** At format 3 text is [read through a record of who held each name](../bound-names.md), and no rename or delete converts or ends it.

**Test.** `NamedValuesTest.aDeletedGroupKeepsMembersThatWereWrittenBeforeTheirEntries`.
