# `recover` cannot swap back two unique values that a class requires

**Found by** a model, reading the manual and the code, and then shown on real servers.

**How it shows.** Two entries have swapped such values since the backup. `recover` exits 1, and they stay swapped.

**Cause.** It frees a unique value by taking it from its holder first, which the class forbids.

**Fix.** The entries get their values in one change, of which only the result is checked. See [the rule of an undo](../undo-by-one-rule.md).

**Test.** `PassedOnValuesTest.swappedValuesThatTheClassRequiresGoBackToo`.
