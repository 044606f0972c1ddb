# A unique rule on sign-in names refused a private group

**Found by** a model, comparing real servers of two releases.

**How it showed.** Under the rule that the manual of 0.6.0 advised, a `posixGroup` named `bob` got constraintViolation (19) beside the account `bob`. An account that had such a group could not be undeleted. 0.6.0 made both writes.

**Cause.** [An earlier fix](new-uid-takes-another-accounts-sign-in-name.md) claimed every `sAMAccountName` that an entry shows. A group shows its `cn`, though nobody signs in as a group.

**Fix.** Two names clash if one of them is stored, or if both come from `uid`. A stored name must stay unique against a group's, as in 0.6.0, since its owner asked for just that attribute to be unique.
`ValueSource` has that rule. The first try put it only into the write, and the script still failed: the planner of `undelete` and `recover` looks for holders by itself. It now uses the rule too.

**Test.** `OwnerRouteTest.aGroupMayShareItsNameWithAnAccountOrAGroupUnlessOneStoresIt` and `PassedOnValuesTest.anAccountAndItsPrivateGroupComeBackAloneOrTogether`.
