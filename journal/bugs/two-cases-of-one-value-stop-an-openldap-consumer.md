# Two cases of one value stop an OpenLDAP consumer

**Found** by a model that read the code for broken promises, and tried it with a real OpenLDAP. An entry had `sn` with ǰ and again in capitals. The consumer stopped at it on every retry, so a disabled account went on signing in there.

**Cause.** Ratchet joins a letter and its marks and then folds case. OpenLDAP folds first. Some letters have a joined form only in lower case, so Ratchet sent two values that OpenLDAP takes for one.

**Fix.** The feed and an export also compare values in OpenLDAP's order, and leave out the second.

**Test.** `OpenLdapFormsTest`, with the entry `cn=two cases`.

**Still open** (`a-few-letters-do-not-match-their-capitals`). Ratchet itself tells the two apart, in filters, adds and names. So two siblings that are named so still clash at a consumer. The normal form cannot change, since stored edits merge by it. The form that filters use could, but every text index would have to be migrated as it was for [invisible characters](../names-and-rules.md), with layers of both kinds in a half-upgraded cluster. That was not built.
