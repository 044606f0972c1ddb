# OpenLDAP dropped a rename to a name that had been freed

**Found by.** A model, testing unchanged 0.4.0 servers with real clients.

**How it showed.** A leaver was moved away and a namesake took the name while slapd was down. The namesake kept the old name there for good.

**Cause.** The feed sent entries by depth, so the name was still taken when the rename came. A swap has no right order at all.

**Fix.** `OpenLdapDelivery` clears the name of each entry that may have moved. See [the feed's page](../change-feed.md).

**Test.** `OpenLdapConsumerTest`, which also runs random changes against a real slapd.
