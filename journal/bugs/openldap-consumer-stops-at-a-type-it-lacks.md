# An OpenLDAP consumer stops at a type that it lacks

**Found by** a model, testing a real slapd.

**How it shows.** An entry gets an attribute that the consumer's schema lacks. slapd fails at that entry on every retry.

**Cause.** slapd skips no entry.

**Open.** The feed cannot know the consumer's schema. The manual says to give it every definition.

**Test.** `known-issues/openldap-consumer-stops-at-a-type-it-lacks.py`, expected to fail.
