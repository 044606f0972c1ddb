# A deleted unit kept its name in OpenLDAP

**Found by.** A model, testing unchanged 0.4.0 servers with real clients.

**How it showed.** After a tree delete, slapd kept the unit as hidden glue, and dropped a later rename to its name.

**Cause.** One message listed the unit and its people, and slapd works through it backwards.

**Fix.** Each message of deletes holds one depth, the deepest first. Glue that remains no longer blocks a name, since names are cleared.

**Test.** `OpenLdapConsumerTest.aDeletedTreeLeavesNoGlue`.
