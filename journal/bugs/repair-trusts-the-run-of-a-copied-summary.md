# A repair journaled a change without its cause

**Found by.** A model, by a search of the simulator's seeds. It was not reproduced on real processes.

**How it showed.** A server found its journal damaged soon after a re-seed. It added the sound part to a copy that lacked the damaged part, so a change came before one that it depends on.

**Cause.** A copy counted as proven if it held the run that the summary names, as far as the damage. After a re-seed the summary is the source's, and that run goes on
elsewhere with other changes. A revert does the same to a server's own run. The false proof also skipped the wait for the witnesses.

**Fix.** That proof is gone. In its place stands [what the disk's own invocation ID had reported durable](remains-without-writes-wait-for-a-suspect.md). Peers note that once a second,
so damage in the last second before a power cut needs the witnesses more often than before.

**Test.** `DamageHistoriesTest.theSummaryThatCameWithACopyProvesNothingOfWhatFollowedIt`.
