# A past owner's namesake got the group

**Found by** a model, testing real servers after reading the code.

**How it showed.** A newcomer had the name of a group's past owner, and could not change the group. After `undo`, `recover`, or an export and import, she could.

**Cause.** Each of the three had its own guard for `member` and `uniqueMember`, written before `owner` gave a right.

**Fix.** All three go by [bound values](../bound-values.md). `recover` and the import keep the value unbound, and `undo` leaves it out.

**Test.** `ReferenceUndoTest.anOwnerThatWasOlderThanItsEntryIsNotPutBack`, `UndoTest.aGroupWithoutRightsGetsItsOlderValuesBackUnbound`, `ExportedRightsTest.theOlderMembersAndOwnersOfAGroupWithoutRightsStayUnbound`
