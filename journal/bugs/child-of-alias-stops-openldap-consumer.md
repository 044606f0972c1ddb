# A child of an alias stopped an OpenLDAP consumer

**Found by** a model, testing the feed with a real slapd. Another model found the case of `subentry`, by reading and then on a real slapd.

**How it showed.** The add of an alias's child failed with (33), and that of a `subentry`'s child with (65). `slapadd` refused an exported `subentry`.

**Cause.** Both are ordinary entries in Ratchet. OpenLDAP puts nothing below them.

**Fix.** An alias loses its class while an entry below it is written, and gets it back in the next message. OpenLDAP also hides a `subentry` from searches, so that class is translated for good.

**Test.** `OpenLdapConsumerTest.anAliasTakesChildren` and `OpenLdapFormsTest`.

**Cost.** Two more messages for each entry that is sent below an alias.
