# A unit's second delete dropped a waiting member

**Found by** a model, trying to break the fix for undeleted units on real servers, against a model of its own. That fix had brought the bug in.

**How it showed.** A member named nobody, two levels below a unit. The unit was deleted, replaced, undeleted and deleted again. The value vanished, with no fault.

**Cause.** The value's way led through both deletes of that unit, and the guard against loops took the second for the first.

**Fix.** The guard holds the delete's version as well as the entry.

**Test.** `WaitingValuesTest.aValueOutlivesBothDeletesOfOneUnit`.
