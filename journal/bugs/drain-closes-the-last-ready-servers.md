# A drain closed the last ready servers

**Found by** a model, testing the operator's tools on real servers.

**How it showed.** Two of four servers had lost their replication links. `drain` closed the other two, and no server was ready or took a write.

**Cause.** It counted every server past its gate as a spare.

**Fix.** A spare must also reach a witness, keep up with its site and not refuse writes for a cut.

**Test.** `MaintenanceTest.serversThatAreCutOffAreNoSpares`

**Cost.** A drain is refused while its spares catch up.
