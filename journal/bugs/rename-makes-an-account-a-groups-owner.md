# A rename made an account a group's owner

**Found by** a model, testing real servers after reading the code.

**How it showed.** A delegate renamed an imported account to the name of an owner who was not in the import. The account could then edit a group outside the delegate's scope.

**Cause.** The check asked whether the entry was imported, and not whether it had that name then.

**Fix.** The entry, and each one above it, must have been imported under the name: see [bound values](../bound-values.md).

**Test.** `BoundValuesTest.anImportedOwnerIsBoundOnlyToAnEntryThatWasImportedUnderItsName`
