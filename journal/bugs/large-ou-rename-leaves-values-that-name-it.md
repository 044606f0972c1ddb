# Values that named a large unit kept its old name

**Found by.** A model, by checking the record of clients' requests and LDAP answers on unchanged 0.4.0 servers.

**How it showed.** After a unit of 5,000 people was renamed, a `seeAlso` and an `owner` that named the unit itself had not followed.

**Cause.** Above 4,096 entries `Referrers.within` looked only for names below the unit.

**Fix.** At format 3 [values are bound to their entries](../bound-names.md), and a rename or a delete edits none. At format 2 the unit's own name is now sought too.

**Test.** `NamedValuesTest.valuesThatNameALargeUnitItselfFollowIt`.
