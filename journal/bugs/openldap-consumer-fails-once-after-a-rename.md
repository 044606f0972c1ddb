# An OpenLDAP consumer fails once after some renames

**Found by** a model, testing a real slapd.

**How it shows.** `cn=ann+uid=ann` is renamed to `cn=ann`. slapd logs noSuchAttribute (16), and goes on at its next retry.

**Cause.** slapd deletes a value of such an old RDN twice.

**Open.** The feed does not know the RDN that the consumer holds, so it cannot lead round that.

**Test.** `known-issues/openldap-consumer-fails-once-after-a-rename.py`, expected to fail.
