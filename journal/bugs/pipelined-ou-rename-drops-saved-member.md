# A unit's rename dropped a member that was added just before

**Found by.** A model, by checking the record of clients' requests and LDAP answers on unchanged 0.4.0 servers.

**How it showed.** One connection sent a member that named no entry yet, and then a rename of its unit. Both succeeded, and the member was gone.

**Cause.** The rename carried only applied values, and its `Op.Vacate` ended the rest.

**Fix.** At format 3 text is [read through a record of who held each name](../bound-names.md), and no rename or delete converts or ends it.

**Test.** `NamedValuesTest.aRenameCarriesAMemberThatIsNotAppliedYet`.
