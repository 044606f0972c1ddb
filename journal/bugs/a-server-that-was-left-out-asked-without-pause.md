# A server that was left out asked without a pause

**Found by** `WriteDelayTest`, before any release. With a starved parent in a site of twelve, write p99 was 7.7 ms, where 0.7.0 had 4.5.

**How it showed.** Two children of the starved server were left out for three seconds, as on 0.7.0. But their own writes took 5.5 ms on average instead of 3.1.

**Cause.** A change is judged for [doubts](../../docs/safety-rules.md) once it is common and its server is current. A server that is left out has no lease, so it asked every member again for each change of the site, even with no client. Its asks are 2 ms apart, so a write waited for that pace twice, and often behind an older proof too.
We first blamed the rule for [holders that lag](../holders-that-lag.md). A trace showed the same verdicts at the same times on both releases.

**Fix.** Such a server asks for a proof when a write or an answer waits for it, or when it has to ask for a request anyway. Otherwise it asks once in 100 ms, which keeps the unjudged part of its journal short. What counts as a proof is unchanged.
The p99 is now 5.2 ms. Over seeds 1 to 7 it was 3.9 to 7.8 ms, and is 3.9 to 5.3, against 3.9 to 5.0 on 0.7.0. A write there still needs one round of asks more than on 0.7.0.

**Test.** `WriteDelayTest.aStarvedServerAtMostDoublesTheOthersWrites`.
