# A rename or a delete missed a manager that was set just before

**Found by.** A model, by checking the record of clients' requests and LDAP answers on unchanged 0.4.0 servers.

**How it showed.** One connection sent an edit of `manager`, and then a rename or a delete of that manager. The value kept the old name, or a removed one came back.

**Cause.** `ReferenceEdits` read only applied entries, and nothing made it read again after a modify.

**Fix.** At format 3 [values are bound to their entries](../bound-names.md), and a rename or a delete edits none.

**Test.** `NamedValuesTest.aManagerThatIsNotAppliedYetFollowsARenameAndADelete`.
