# A server that was only open for reads was ready

**Found by** a model, testing the operator's tools on real servers.

**How it showed.** `/ready` was 200 on an old snapshot, so a balancer sent it a third of the sign-ins.

**Cause.** "Serving" meant only that the port was open.

**Fix.** `/ready` fails from `open-for-reads` until the server has passed its gate.

**Test.** `GuardsTest.aServerThatIsOnlyOpenForReadsIsNotReadyAndGivesNoBackup`
