# Many undeletes of a unit made reads hang

**Found by** a model, testing real servers as their clients do. The fix for [a unit's second delete](second-delete-of-a-unit-drops-a-waiting-member.md) had brought the bug in.

**How it showed.** A `manager` named nobody, below a unit that was deleted and undeleted 24 times. Reads of its entry got no answer in 10 s, and held up other clients' sign-ins.

**Cause.** For each undelete, `NameResolver` asks whether the name was taken below a namesake meanwhile. The way from that delete leads back to the unit, where it asked again for each later undelete. So each one doubled the work.

**Fix.** Each such question is answered once for a value, the latest first, which also keeps the recursion shallow. The work now grows with the square of the unit's undeletes.

**Test.** `WaitingValuesTest.manyUndeletesAndNamesOfAUnitDoNotMakeAValueBelowItSlow`.
