# A member stayed behind when an empty unit was renamed

**Found by.** A model, by checking the record of clients' requests and LDAP answers on unchanged 0.4.0 servers.

**How it showed.** A group listed a starter in an empty unit. After the unit's rename the starter was added, and was in no group.

**Cause.** `MemberTexts.standingBelow` skipped an entry without children.

**Fix.** At format 3 text is [read through a record of who held each name](../bound-names.md), and no rename or delete converts or ends it.

**Test.** `NamedValuesTest.aValueThatNamesNobodyMovesWithAnEmptyUnitAndOutlivesIt`.
