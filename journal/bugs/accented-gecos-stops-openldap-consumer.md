# One odd value stopped an OpenLDAP consumer

**Found by.** A model, testing unchanged 0.4.0 servers with real clients.

**How it showed.** After `gecos: José`, or a backslash in a `postalAddress`, slapd failed at that entry on every retry and took no later change.

**Cause.** Some of Ratchet's syntaxes are wider than OpenLDAP's, and the feed sent values as they were.

**Fix.** `OpenLdapValues` gives the nearest form that OpenLDAP takes, or leaves the value out. Its rules come from writing 38 odd values to each built-in attribute on both servers. Refusing such values in Ratchet would have left those that are stored already.

**Test.** `OpenLdapFormsTest`.
