# The published schema broke RFC 4512

**Found by** a model, with a client library that loads schemas strictly.

**How it showed.** `objectGUID`, `whenCreated` and `whenChanged` said `NO-USER-MODIFICATION` with no operational usage, and the library refused the whole schema.

**Cause.** The two keywords were written independently. An administrator's own definition could bring the same pair.

**Fix.** Only an operational type is published as read-only. Writes of the others are refused as before. Calling them operational would have been false, since `*` returns them and `+` does not, and a subtype must have its supertype's usage.

**Test.** `SchemaTest.onlyOperationalTypesArePublishedAsReadOnly`.
