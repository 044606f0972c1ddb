# Post-read gave another server's uSNChanged

**Found by** a model, testing real servers after reading the code.

**How it showed.** A client guarded each edit with the number from its last post-read. At a read-only server the next assertion got 122, though nobody else had written.

**Cause.** The server that made the write encoded the control, and the client's server passed it on.

**Fix.** The client's server reads its own number, and then asks the writer whether the entry still has the number in the control. If so, no later write is in either. Otherwise it gives 0. Its own number alone would not do: that may be a later write's, which the client's next edit would overwrite unseen.

A group's `modifyTimestamp` and `whenChanged` were left as the writer's at first, with the same effect. They now take the same way. The question carries the most exact of the three values that the client asked for.

**Test.** `OwnerRouteTest.postReadHasThisServersNumberUnlessAnotherWriteHasFollowed`, and `RelayedWritesTest.postReadGivesThisServersNumberWhicheverServerIsTheSource`. For a group's date, the two tests beside them.
