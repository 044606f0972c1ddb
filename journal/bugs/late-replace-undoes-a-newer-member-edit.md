# A late replace undid a newer member edit, and a late write ignored a failed refresh

**Found by** a model, reading the code. Both were then shown in tests on real stores, and not on real servers.

**How it showed.** After a short freeze, a waiting `replace: member` removed a member that another server had added meanwhile, if an earlier waiting write had edited the same group.
And a waiting write was judged, and saved, though the refresh from the next site had failed.

**Cause.** Member values were judged by their highest version together, which was that of the server's own write. The refresh's result was not read.

**Fix.** Each member's version is judged, and so is that of the name which a delete or a rename takes away. A refresh that fails is repeated.

**Test.** `LateWritesTest.anEarlierLateWriteHidesNoNewerMember` and `aRefreshThatFailsIsRepeated`.

**Cost.** A write that waited through a stall gets busy (51) if its server cannot show what it holds within 10 s.

**Left.** A refresh that the next site does not answer within 500 ms counts as done, as for a site that is out of reach.
