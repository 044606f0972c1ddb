# An odd name stopped an OpenLDAP consumer

**Found by** a model, testing the feed with a real slapd.

**How it showed.** After an add with an RDN of 260 bytes or `cn=a+cn=b`, or with a `manager` that has `objectSid` or an accented `gecos` in its name, slapd retried for ever and took no later change.

**Cause.** The translation for OpenLDAP never looked at an entry's own name, and judged names in values by Ratchet's schema.

**Fix.** `OpenLdapNames` gives such an RDN a substitute made from its hash, in names and values, for the feed and for exports. Leaving the entry out was not tried: it would lose its subtree too.

**Test.** `OpenLdapFormsTest`, with slapadd and with a consumer, which also follows a rename from such a name and back.
