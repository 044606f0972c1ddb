# A definition that a read rule names could not be deleted

**Found by** a model, trying to break the fix for changed definitions on real servers. That fix had brought the bug in.

**How it showed.** Deleting the definition of an imported attribute that a read rule names got (53). 0.4.0 deleted it, and the manual allows it.

**Cause.** `checkNamesKept` saw the import's stand-in come back under another OID.

**Fix.** A return to the stand-in counts as a delete. That alone would have shown the values to everyone where the rule gives the OID, so a rule [follows the removed definition](../former-definitions.md) to the stand-in.

**Test.** `WriteEffectsTest.anImportedAttributeStaysHiddenWhenItsDefinitionIsDeleted`.
