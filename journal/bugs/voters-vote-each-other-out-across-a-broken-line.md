# Voters voted each other out across a broken line

**Found by.** A model, by a search of the simulator's seeds. It was not reproduced on real processes.

**How it showed.** The line between two of three sites was down for longer than a voter's patience. One site stayed cut off, though it reached the third.
It looked rare, but the first written history lost a site its voters: once its reserve was used up, it saved no add.

**Cause.** A voter counted as dead if the proposer had no link to it. Each end of the line reaches a majority through the third site, and drops the other end's voters.
The end that loses then reaches no majority. If both propose at once, neither reaches a majority of both proposals.

**Fix.** A voter that reaches voters of another site, and none of a third, writes a presence four times within the patience. A voter whose presences arrive, by any way, is not replaced.

**Not built.** A longer patience for later voters would avoid rival proposals, but a single proposal does the same harm.

**Cost.** One control record from each voter every 15 s, while all voters of one of three or more sites are out of reach. Voters of 0.4.0 still replace each other. `OpenBugHistoriesTest` shows that on today's core with the presences patched out, and not on 0.4.0 itself.

**Test.** `WanFailoverHistoriesTest.votersThatHearOfEachOtherThroughAThirdSiteAreNotReplaced`.
