# An orphan stopped an OpenLDAP consumer

**Found by.** A model, testing unchanged 0.4.0 servers with real clients.

**How it showed.** Once `cn=LostAndFound` existed, slapd failed at it on every retry.

**Cause.** Its class is one that only Ratchet has.

**Fix.** `OpenLdapForms` sends a standard class. A schema file would have helped only those who knew to load it.

**Test.** `OpenLdapFormsTest`.
