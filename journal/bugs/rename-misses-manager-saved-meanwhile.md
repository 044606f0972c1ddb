# A long rename missed a manager that was saved while it ran

**Found by.** A model, by checking the record of clients' requests and LDAP answers on unchanged 0.4.0 servers.

**How it showed.** During the rename of a unit of 30,000, managers that were saved under the old name kept it.

**Cause.** `ReferrerSteps` listed the values once, before the first step.

**Fix.** At format 3 [values are bound to their entries](../bound-names.md), and a rename or a delete edits none. So it has no steps.

**Test.** `NamedValuesTest.aRenameOrADeleteEditsNoOtherEntry`, and `NamedValuesTest.aManagerThatIsNotAppliedYetFollowsARenameAndADelete`.
