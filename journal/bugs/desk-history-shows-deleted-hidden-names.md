# The help desk's history showed deleted hidden names

**Found by** a model, in black-box testing of real servers.

**How it showed.** Once a hidden unit was deleted, a person's history named her group and her manager in it.

**Cause.** A name without an entry was judged by the nearest live entry above it, which lay outside the scope.

**Fix.** A deleted scope hides the names below it.

**Test.** `DeskActionsTest.theHistoryHidesTheNamesOfADeletedScope`.
