# A restarted server that misses two of six stays busy

**Found by** a model, tracing why an older script often stopped in its set-up.

**How it showed.** A server reached four of its site's six, itself included, and served. After a plain restart it passed its gate, and then said busy (51) until the links were back. That happened in 2 of 3 runs, and in 1 of 2 on 0.6.0. The site settled the same list of members twice a second meanwhile.

**Cause.** Its mates dropped it while it was away, and three of the remaining five are no quorum. It takes the first member to add a server, so the bug showed only if the first member was one of the two that it could not reach.
The server then proposed itself, as any does that has no quorum. The first member saw an open proposal of a server that it did not hear, and overruled it with a list of those that it did hear. That repeated without end.

**Fix.** A list that overrules an open proposal keeps the servers that it adds, if any mate hears them (`MemberChoice.isOnItsWayIn`). Members already stayed on those terms. Only the choice of a list changes, and not who has to agree to it.

**What is left.** The server says busy for about 3 s, until it proposes itself. It can do so only if it reaches most voters, so without those it stays out until the first member hears it.
We did not let every member add servers. All would propose at each ordinary restart, unless a new timer held them back.

**Test.** `LostMatesHistoriesTest.aDroppedServerThatTheFirstMemberCannotHearBecomesAMemberAgain`, for sites of three and six.
