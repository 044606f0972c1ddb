# Two assertions on memberOf both succeeded

**Found by** a model, in black-box testing of real servers.

**How it showed.** Two clients each nested one of two groups in the other, and asserted that this made no circle. Both succeeded.

**Cause.** A check looked among the changes that are not yet applied only for those of its own entry.

**Fix.** An assertion on what an entry shows of others waits for the owner's earlier writes of names, members and DN values (`Relations`). Waiting for plain writes too would starve it under load, and is not needed: one that is not yet shown counts as later.

**Test.** `OwnerRouteTest.anAssertionOnMemberOfSeesTheOwnersWriteJustBeforeIt`.
