# A definition that a read rule names cannot be deleted

**Found by** a model, trying to break the fix for changed definitions on real servers.

**How it showed.** Deleting the definition of an imported attribute that a read rule names got (53). 0.4.0 deleted it, and the manual allows it.

**Cause.** `checkNamesKept` sees the import's stand-in come back under another OID.

**Not fixed,** and it has no test yet. The refusal writes nothing.
