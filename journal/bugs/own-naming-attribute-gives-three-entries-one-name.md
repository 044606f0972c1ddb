# Three entries had one name in a site's own attribute

**Found by.** A model, reading the code.

**How it showed.** `badge=7`, its alias `tag=7` and its OID could each be added under one parent.

**Cause.** A name's normal form knows only the built-in schema, so that all servers agree on it.

**Fix.** An add, a rename or an undelete looks for the name in every spelling. An entry is still found only in the spelling that it was given, and two cut-off servers can each accept one.

**Test.** `OwnSchemaTest.aNameIsTakenUnderEveryNameOfItsAttribute`.
