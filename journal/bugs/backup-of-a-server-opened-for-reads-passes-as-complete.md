# A server that was opened for reads spoke for its site

**Found by** a model, testing real servers after reading the code.

**How it showed.** A site of five split into three and two, and one of the two was opened for reads. `backup --keep 1` there exited 0, lacked saved writes, and deleted the complete backup. `export` exited 0 too.

**Cause.** `open-for-reads` has two forms. At the gate it gives the state `READ_ONLY`. Past the gate it only waives the leases, and the state stayed `SERVING`. Such a server calls itself current and every change common. That is meant for its own clients' reads, but three other parts believed it:

- Backups and exports took its position for its site's.
- Read-only servers went on following it, and so counted as caught up.
- A conditional write that it had forwarded was acknowledged before its site showed it. This was found by reading. Its own writes ask the site's true position, and were not affected.

**Fix.** Both forms report `READ_ONLY`. The feed of read-only servers and forwarded writes ask `isOpenedForReads` after their wait.

**Cost.** Read-only servers that reach no other source are cut off, as they were before the order. `status` and `ratchet_serving` no longer count such a server as serving.

**Tests.** `GuardsTest.aServerOpenedForReadsWithoutItsSiteGivesNoBackup`, `SitesTest.itDoesNotFollowAServerThatIsOpenedForReads`, `ConditionalWriteTest.anOrderToOpenForReadsAcknowledgesNoForwardedWrite`
