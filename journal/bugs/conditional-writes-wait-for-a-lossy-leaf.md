# Conditional writes wait for a server that loses packets (open)

**Found by.** A model, in the simulator.

**How it shows.** Conditional writes take 563 ms, and not 213, beside a leaf of the tree that loses packets, although another server has spoken for its site.

**Cause.** The owner's wave waits for every neighbour in the tree that is not quiet.

**What we tried.** The wave went on without a server that lags, once that server's site had been named. That took 241 ms. But such a server may also carry a detour to a site that the owner cannot dial. Every wave would then miss that site, and after 5 s a condition would be judged without its saved writes, although it is connected. A second model found that by reading, and we took the change back. A fix must know that no other site lies behind the server.

**Test.** `SickRolesTest.conditionalWritesStillWaitForALossyLeaf` expects the slowness.
