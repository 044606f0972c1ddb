# A unit's rename revived a manager who had just been deleted

**Found by.** A model, by checking the record of clients' requests and LDAP answers on unchanged 0.4.0 servers.

**How it showed.** One client deleted a manager while another renamed his unit. The value stayed, under the new name.

**Cause.** `ReferenceEdits` read only applied entries, and nothing made it read again after a delete.

**Fix.** At format 3 [values are bound to their entries](../bound-names.md), and a rename or a delete edits none.

**Test.** `NamedValuesTest.aUnitsRenameRevivesNoManagerThatAnUnappliedDeleteEnded`.
