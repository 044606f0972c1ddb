# An undeleted group lacked a member who had been renamed

**Found by.** A model, by checking the record of clients' requests and LDAP answers on unchanged 0.4.0 servers.

**How it showed.** A group that was added before its member was deleted. The member was renamed, and the group came back without her.

**Cause.** The rename converted only the texts of live groups, and ended the rest.

**Fix.** At format 3 text is [read through a record of who held each name](../bound-names.md), and no rename or delete converts or ends it.

**Test.** `NamedValuesTest.aDeletedGroupKeepsMembersThatWereWrittenBeforeTheirEntries`.
