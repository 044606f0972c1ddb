# A site of two waits for a mate that hangs over its layers (open)

**Found by** a model, and later by the simulator, with the seed 410001985 on 28bb17a7.

**How it shows.** Both servers of a site fetch a backlog. One hangs while it readies the layers, and the other saves no write for 40 s. In that seed the sound one had also been 11 s at its gate, and had to copy the directory afterwards, so it missed the checker's 60 s.

**Cause.** A server that hangs there cannot be told from a slow one, and the site has no quorum without it. See [holders that lag](../holders-that-lag.md#what-is-left).

The seed 430007151 on 1a96fcac shows a worse form, by our reading of its trace. The sound one mounted while the two could not reach each other, so it never waited, and the other never began to count its 40 s. Both stayed on the roster, and no write was saved within the checker's 60 s.

**Not tried.** A server could begin that count as soon as a mate is ahead of it. The ready one could also ask the voters to drop the other, as it does with a silent mate. A merely slow mate would then lose its clients in every large heal.

**Test.** `SickHoldersTest.aSiteHealsThoughAMemberIsSick` allows these sites 50 s.
