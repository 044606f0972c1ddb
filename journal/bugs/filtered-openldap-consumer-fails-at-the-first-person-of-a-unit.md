# A filtered OpenLDAP consumer fails at a unit's first person

**Found by** a model, playing random changes against a real slapd.

**How it shows.** Its filter leaves units out. When one gets its first person, slapd logs noSuchObject (32), and goes on only at its next retry.

**Cause.** slapd makes no glue for a missing parent while its search persists, and the feed sends no ancestor that the filter leaves out.

**Open.** No fix was built. The feed could send glue for such an ancestor, but it does not know whether the consumer has some there already.

**Test.** `known-issues/moving/filtered-openldap-consumer-fails-at-the-first-person-of-a-unit.py`, expected to fail.
