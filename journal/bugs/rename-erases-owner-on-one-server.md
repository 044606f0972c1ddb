# A rename erased an owner that a replace had just kept

**Found by.** A model, by checking the record of clients' requests and LDAP answers on unchanged 0.4.0 servers.

**How it showed.** One client replaced `owner` with two people while another renamed the first, who was then gone.

**Cause.** `ReferenceEdits` read only applied entries, and nothing made it read again after a replace. The old name was removed above that replace, and the new one written below it.

**Fix.** At format 3 [values are bound to their entries](../bound-names.md), and a rename or a delete edits none.

**Test.** `NamedValuesTest.aRenameErasesNoOwnerThatAnUnappliedReplaceKept`.
