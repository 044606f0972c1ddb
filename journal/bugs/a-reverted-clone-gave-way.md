# A server that had once been a clone rested after a revert

**Found by** a model, which reverted a clone of 105,000 entries on crowded cores while it stalled a mate. The rule is newer than 0.7.0.

**How it showed.** The server logged that it gives way, and opened after 17 s.

**Cause.** [The rule](../clones-give-way.md) asked whether the server began as a clone, which stays true for good. So any later start could rest for ten minutes, also after a revert, and also as a voter or an old server's witness.

**Fix.** Only a clone on probation gives way, since those are the servers that the others already avoid leaning on. It does not if its identity is from a change of its token.

**Test.** `NewcomerHistoriesTest`
