# A rename in another site ended a member and revived an owner

**Found by.** A model, by checking the record of clients' requests and LDAP answers on unchanged 0.4.0 servers.

**How it showed.** One site added a member whose entry it had not received, and removed an owner. The other renamed both. The member was gone and the owner was back.

**Cause.** `Op.Vacate` ended the text that its server had not seen, and the owner's new name was a new value that the removal did not cover.

**Fix.** At format 3 text is [read through a record of who held each name](../bound-names.md), and no rename or delete converts or ends it. An owner keeps its own stamp through a rename.

**Test.** `NamedValuesTest.aMemberFollowsAnEntryThatItsServerHadNotReceived`, and `NamesModelTest`.
