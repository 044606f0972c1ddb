# Recover did not follow a renamed class

**Found by** a model, reading the fix for renamed attributes.

**How it showed.** An object class had a new name under its OID. `recover` exited 0, but the entries had the old name, and a search for the class did not find them.

**Cause.** The command sent the OIDs of the backup's attributes, but not those of its classes.

**Fix.** It sends both. `RenamedClasses` gives a class its present name if the schema lacks the old one. A name that the schema still has is taken as it is, and a class that the backup defines under another OID is no rename.

**Test.** `RecoverValuesTest.aClassIsFoundByItsOid` and `RenamedClassesTest`.
