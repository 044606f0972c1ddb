# An attribute that was unused at the import is not hidden

**Found by** a model that tested the cutover and the import against real servers.

**How it showed.** `follow` brought the first value of an attribute from `--schema`, and everyone read it.

**Cause.** The rule named only attributes that some entry had.

**Fix.** It names all that the files define, apart from OpenLDAP's own settings. Hiding at first use was no option: `follow` could not tell that from an attribute which an operator had opened.

**Test.** `OldConfigTest.anAttributeThatHasNoValueYetIsHiddenToo`.
