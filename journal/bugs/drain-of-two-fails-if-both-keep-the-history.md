# `drain` of two servers failed if both kept the history

**Found by** CI, in `MaintenanceTest`. A model had met the same cause earlier, in black-box testing of real servers, and had listed it as a known issue.

**How it showed.** The test drains `s2` and `s3` of four servers in one site, and passed in every local run of CI. Then `drain` once exited 1, with "no other server that keeps the history of changes would go on serving". The two stayed drained, so three more tests of that cluster failed. The case `maintain-without-a-dead-server-never-runs` had also passed only one run of three.

**Cause.** [An earlier fix](drain-passes-both-keepers-and-the-history-is-lost.md) made a revert unsafe unless a keeper goes on serving, but left a cluster of one site with two keepers. So a drain of two servers, or of one while another is down, worked or not by which servers were the oldest. Servers of a lab start together, and even the founder can be the youngest.

**Fix.** The cluster's three oldest servers are keepers too. [The options](../history-and-undo.md#how-many-keepers) are with the design.

**Test.** `HistoryKeepersTest.anyTwoServersOfAClustersOnlySiteMayGoTogether` asks for the keepers and names two. It fails without the fix. `MaintainTest.aLiveRunIsNotResumedAndADeadServerCanBeLeftOut` now maintains a keeper while another is dead. `MaintenanceTest` is unchanged.

**The wrong guess.** We took the refusal for a fair price, and wrote its own test around it. We did not look for older tests that name two servers. A rule that refuses by chance needs that search, as well as a run of the tests.
