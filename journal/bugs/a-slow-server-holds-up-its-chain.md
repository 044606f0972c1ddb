# A slow server holds up its chain

**Found by** a model, in the simulator. It is **open**, and 0.7.0 has it too.

**How it shows.** After a partition, a site's servers pass the backlog's files along a chain. All that come after a slow one get them at its pace, unless it is so slow that it counts as lagging.

**What was tried.** A server that fell behind gave up its place (8030ed29). That worked in the simulator and on the rig. On real machines it [made whole chains begin again](a-heal-begins-again-and-again.md), and was taken out.

**Test.** `TopUpTest.aSlowServerStillHoldsUpThoseBehindItInTheChain` expects the fault.
