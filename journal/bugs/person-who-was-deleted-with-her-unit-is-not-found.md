# The help desk does not find a person who was deleted with her unit

**Found by** a model, using the page in a browser.

**How it showed.** After a tree delete, a search among the deleted found nobody of that unit.

**Cause.** `DeskView` read each tombstone as an undelete would show it, which is nothing while its parent is deleted.

**Fix.** It reads her in her place below the deleted units, so roles and read rules apply as they would there. Her page and a refused undelete say that an administrator must first bring the unit back.

**Test.** `DeskActionsTest.aPersonWhoseUnitsAreDeletedIsFoundButNotUndeleted`, and the one after it.
