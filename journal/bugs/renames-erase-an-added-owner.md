# Renames in two sites erased an added owner

**Found by.** A model, by checking the record of clients' requests and LDAP answers on unchanged 0.4.0 servers.

**How it showed.** Each site added an owner and renamed her. One of the two was gone.

**Cause.** A rename wrote an attribute's only value as a replace, which the other site's beat.

**Fix.** At format 3 [values are bound to their entries](../bound-names.md), and a rename or a delete edits none.

**Test.** `NamesModelTest`, and `NamedValuesTest.ownersThatTwoSitesAddAndRenameAllHold`.
