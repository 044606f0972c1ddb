# A rename brought back an owner that had just been replaced

**Found by.** A model, by checking the record of clients' requests and LDAP answers on unchanged 0.4.0 servers.

**How it showed.** One client replaced `owner` while another renamed an old owner, who came back under the new name.

**Cause.** `ReferenceEdits` read only applied entries, and nothing made it read again after a replace. The new name got a later stamp.

**Fix.** At format 3 [values are bound to their entries](../bound-names.md), and a rename or a delete edits none.

**Test.** `NamedValuesTest.aRenameBringsBackNoOwnerThatAnUnappliedReplaceRemoved`. It also passed under the unreleased repair that this design replaces. The test that fails there is `NamedValuesTest.aRenameOrADeleteEditsNoOtherEntry`.
