# A DN attribute that was renamed in two steps lost its values

**Found by** a model, testing clients and schema changes on real servers.

**How it showed.** `boss` became `( 'chief' 'boss' )` and then `chief`. The entry showed `boss: ratchet-entry=NUMBER`, and `(chief=DN)` found nothing.

**Cause.** The check on definitions looked only at the first name, while the value was stored under the other.

**Fix.** It looks at every name, and refuses with (53) while values are stored under one that would go.

**Test.** `OwnSchemaTest.aDnAttributeKeepsAnAliasUnderWhichItHasValues`.
