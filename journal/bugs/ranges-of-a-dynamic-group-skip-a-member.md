# Ranges of a dynamic group skipped a member

**Found by** a tester, on real servers with no fault.

**How it showed.** A member who was renamed between two ranges came in neither. So did one whom the group began to store.

**Cause.** A range goes on after the last values that were sent, which needs an order that edits do not change. A dynamic group listed its stored members first, and the others as its search found them, which begins by name.

**Fix.** All its members come in the order of their IDs. That costs one lookup for each member that such a group stores.

**Test.** `DynamicGroupsTest.itsRangesMissNobodyWhoIsEditedBetweenThem`
