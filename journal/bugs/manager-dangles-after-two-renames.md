# A manager named nobody after renames in two sites

**Found by.** A model, by checking the record of clients' requests and LDAP answers on unchanged 0.4.0 servers.

**How it showed.** One site renamed a person and the other her unit. `manager` took only one of the two.

**Cause.** Each rename wrote the whole new DN as its own server saw it.

**Fix.** At format 3 [values are bound to their entries](../bound-names.md), and a rename or a delete edits none.

**Test.** `NamesModelTest`, and `FollowingNamesTest.aValueFollowsTwoRenamesThatMissedEachOther`.
