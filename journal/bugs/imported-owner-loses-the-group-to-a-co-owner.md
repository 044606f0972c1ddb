# An imported owner lost her group to a second owner

**Found by** a model, testing real servers after reading the code.

**How it showed.** Once a second owner was added to an imported group, the first got insufficientAccessRights (50).

**Cause.** An imported value counted only while the whole attribute had the version 0.

**Fix.** It counts if its entry was imported under that name: see [bound values](../bound-values.md).

**Test.** `BoundValuesTest.anImportedOwnerIsBoundOnlyToAnEntryThatWasImportedUnderItsName`
