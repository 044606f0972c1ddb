# A filtered OpenLDAP consumer keeps glue when a renamed unit enters its result

**Found by** a model, trying to break the feed against a real slapd.

**How it showed.** A unit that had been renamed entered the result, and slapd had glue of its own between that unit and a member below it. Three hidden entries stayed, also after later whole results. No client sees them.

**Cause.** The unit's stand-in takes slapd's glue along. The feed cannot name that glue, so it cannot delete the stand-in or its shelf.

**Fix.** None was built.

**Test.** `known-issues/filtered-openldap-consumer-keeps-glue-of-a-renamed-unit.py`, expected to fail.
