# A refused drain opened servers that another had called safe

**Found by** a model, trying to break an earlier fix on real servers.

**How it showed.** Two drains named the same servers. The first exited 0. The second was refused at its second look, and the servers took writes again.

**Cause.** It took its announcement back with the request that ends a drain.

**Fix.** A server takes back only an announcement, and stays closed if it has been closed since.

**Test.** `MaintenanceTest.aRefusedDrainLeavesClosedWhatAnotherHasDrained`
