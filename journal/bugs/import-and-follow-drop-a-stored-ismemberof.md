# An import and `follow` drop a stored `isMemberOf`

**Found by** a model that tested the cutover and the import against real servers.

**How it showed.** The values of Internet2's `isMemberOf` were lost, and `follow` said "In step".

**Cause.** Bookkeeping was known by its name alone.

**Fix.** An attribute that the schema defines as an ordinary one is kept. `follow` learns such names from the cluster.

**Test.** `OldConfigTest` and `LiveImportTest`.
