# One fast clock at a start ended memberships for good

**Found by** a model, which read a fix and tried to break it on real servers.

**How it showed.** Two of three servers started, one with a clock that was two hours fast. When the third came, 2 of 150 memberships ended early.

**Cause.** A server that did not know the time went by the latest clock, and kept trying to save the ends that had come by it. A try that was waiting as the time became known was saved.

**Fix.** No end is followed up until the time is known, and the write itself checks that the end has come.

**Test.** `MemberExpiryTest`.
